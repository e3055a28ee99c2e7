# An interrupted backup or export left its plaintext in a hidden file

**Found by** an independent tester who followed up earlier leads, a model.

**How it showed.** After SIGINT or SIGTERM, `.tmpXXXXXX` kept identifiers that were later retracted.

**Cause.** Only a destructor deleted the temporary file.

**Fix.** The file has no name (`O_TMPFILE`) until it is complete. Where the file system lacks that, it has the visible name
`nilhaven-*.partial`.

**Tests.** `an_unfinished_file_has_no_name`.
