# One holder refused a restored owner for a whole term

**Found by** the second independent reviewer of the [holders' disks](../design/holder-disks.md), a model.

**Symptom.** One holder had versions of a term that its restored owner had lost before any minimum. The owner stayed covered, but without that holder, until its next higher term.

**Cause.** The owner raised its epoch only if two holders refused, or nothing was confirmed, so that a cheating holder cannot keep ending its sessions.

**Fix.** One refusal suffices once in 10 minutes. It also [carries the lost epoch](second-restore-loses-holder.md).

**Cost.** A cheating holder can cause one commit and a new session that often. The shards stay.

**Test.** `restored_owner_regains_the_only_holder_that_has_versions_of_a_lost_term`.
