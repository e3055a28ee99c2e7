# A restart of the aggregators' processes redated an earlier power cut

**Found by** the independent tester of lost logs, a model, in 2 of 2 runs. [An unreleased fix](silent-sibling-answers-again.md) had introduced it.

**Symptom.** The aggregators lose power, and 20 s later all their processes restart with markers. A member then starts without `openings.json`. An unused ID from 15 s after the power cut gets 410.

**Cause.** Such a member suspects every ID until the last restart without markers, which it dates by that restart's age. Only running acceptors knew the ages, so a restart of the whole committee reset them to 0.

**Fix.** At the end of a recovery, an acceptor writes the ages into its marker, as origins on `CLOCK_BOOTTIME`. That covers every later restart: one with markers has a quorum that knows the ages, and one without is
itself the last. A marker has 512 bytes, so 11 restarts have an entry each, and the older ones share one. An entry's key is a hash of its restarts' IDs, so no other restart can inherit its age.

| rejected | reason |
|---|---|
| Save the restart's wall-clock time. | Clocks that are behind after a power cut would date it before an answered ID, which could then get a second answer. |
| Save the ages in the log's metadata. | They stay exact only with periodic syncs, for ever, and miss the time between two processes. |

**Cost.** One write to the marker for each recovery.

**Tests.** `saved_ages_apply_only_to_the_restarts_that_they_were_computed_from` and `saved_ages_grow_while_the_store_is_closed_and_end_with_the_marker`.
