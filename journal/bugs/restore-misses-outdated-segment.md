# A restore did not notice an outdated copy of a segment

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** A followed directory was archived with `cp -n`. Its restore exited with 0, and had 3,000 of 8,002 reports.

**Cause.** The follower rewrites its newest file, and no header named the previous file's version.

**Fix.** Each header has the ID of the previous file, and `restore` checks the chain before it writes. A restore also keeps the newest file open, so a running follower cannot change it between two passes. Directories of 0.6.0 have no chain, and an outdated last file cannot be detected.

**Tests.** `an_earlier_version_of_a_segment_restores_nothing`.
