# Other users could read plaintext reports in an existing data directory

Found by an independent tester of the store, a model, by reading the code. Only a data directory that the node created got mode 0700. In a mount point or another existing
directory, the engine's journals and tables had mode 0644 in directories of mode 0755.

**Fix.** Each start restricts the data directory and each database's directory to their owner. If another user owns the data directory, its mode stays, and the directories
in it still protect the files. The engine creates its files with the process's umask, so their own mode is unchanged.

**Cost.** A backup tool that read the directory through its group must now run as the node's user.

**Test.** `existing_data_directory_and_its_databases_become_private`.
