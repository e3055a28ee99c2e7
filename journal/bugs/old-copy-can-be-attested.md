# `attest` accepted a copy from before the last reboot

**Found by** the independent tester of the fixes to answers and markers, a model. No release had it.

**Symptom.** A store node or an aggregator started, without a reboot, on a copy of its directory from before the machine's last reboot. `status` offered `attest`, which got 200. Release 0.6.0 gave 409.

**Cause.** The [fix for volumes that return to a former host](false-alarms-about-lost-logs.md) discarded the marker's summary, and an `Altered` state, whenever the directory was bound to another marker.
An old copy is bound to another marker too. The marker's unit test had been changed to expect that.

**Fix.** Another binding only lowers `Intact`, and reduces the summary to what any later use preserves.

| directory | what is still compared |
|---|---|
| store | the vote and the last log ID |
| decision log | the marks, which the marker now records at each sync; within the same epoch, the end offset |
| relay | the number of writes, which is new in its marker |

**Cost.** As in 0.6.0, a directory that was `Altered` when it left a host still is when it returns before a reboot, and so is a relay that restarted from an empty disk elsewhere and has fewer writes. Both recover from their peers.

**Tests.** `marker_does_not_attest_a_directory_that_was_used_without_it` (restored), `another_binding_reduces_the_summary_once_and_keeps_an_altered_state`, `copy_from_before_the_last_reboot_is_altered`
and `operator_can_attest_a_disk_from_another_host_unless_it_is_an_old_copy`.
