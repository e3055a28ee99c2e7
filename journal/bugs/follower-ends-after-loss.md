# `backup --follow` ended after a loss

**Found** by the model test, which a model wrote, in two of four runs of 45 rounds. A member was restored from a backup that was older than the followed directory's first file.
The command then exited with "the member lacks the report or retraction", also at each restart, although the manual says that it continues after a loss. The member had no further backup.

**Cause.** To refuse another member's directory, the command required every report ID of the first file. A member that has lost one of those fails that check too.

**Fix.** It compares the file's `owner` with the member. A file of an earlier release has none, and is the member's own if the member's key decrypts it. Only for any other file are the IDs still required.

**Cost.** None. A plaintext directory of release 0.6.0 still needs its first file's IDs, since nothing in its header names its member.

**Tests.** `follower_continues_after_the_loss_of_a_report_of_its_first_file` and `follower_refuses_the_directory_of_another_member`.
