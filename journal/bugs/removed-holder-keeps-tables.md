# A removed holder kept its tables for ever

**Found by** the independent reviewer of the [holders' disks](../design/holder-disks.md), a model.

**Symptom.** A removed member's running nodes kept their files in `standby/`.

**Cause.** Peers disconnect a removed member, so it may never get the manifest version that removes it.

**Fix.** A node that no relay has answered for 72 hours erases what it holds. It cannot tell a removal from a partition, so the time is long. Nothing can make a stopped node, or an unwilling operator, erase a file.

**Cost.** After an outage of all relays for that long, an owner that is still down is omitted until it returns. A restart begins the 72 hours again.

**Test.** `holder_that_no_relay_answers_erases_its_files_after_three_days`.
