# A recovery revoked the valid marker of a peer

**Found by** the simulator's marker schedules, in 5 of 2,385 seeds beyond those that the tests run.

**How it showed.** After overlapping recoveries, a majority with intact disks waited for an operator.

**Cause.** The first round keeps each source's last reply. If that source then recovered itself, another's later reply had the record of that recovery, so the source looked superseded.
It was told to discard its marker and to stop voting, and did so without a check.

**Fix.** The request carries the recorded epochs, and its receiver obeys only if its own entry is above its confirmed epoch.

**Test.** `recovery_with_an_outdated_reply_does_not_revoke_the_marker_of_its_sender`.
