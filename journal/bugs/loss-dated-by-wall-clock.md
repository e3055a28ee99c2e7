# Wrong clocks hid a loss of values, or feigned one

Release 0.6.0 [replaces this mechanism](../design/lost-decision-logs.md) and its tests.

**Found by** the independent tester of the core (the false loss), and by its fixer, by reading (the second answer). Both are models.

| steps, on processes | symptom |
|---|---|
| All aggregator disks are emptied, and the nodes start with clocks that are 10 s to a day behind. | A retry got the sum 1, where the first answer had 0. |
| All aggregators reboot a day ahead, and are corrected. One misses an accept, and the querying node restarts. | It expired all IDs until the next day. |

**Cause.** [Witnesses](unnoticed-loss-of-values.md) were judged by the committee's clock at the recovery. An acceptor ignored one whose ID was over 60 s later,
dated a saved one by that reading, and took the watermark from it.

**Fix.** See "Aggregator recovery" in `docs/protocol.md`.

- An acceptor that lacks a saved opening's value asks its peers, with the requests of a recovery. This also finds a loss that precedes a rolling restart.
- After any loss, the watermark exceeds the witnesses' IDs. A node also names its opening with the latest ID, because its last one may be a retry.
- A watermark over 60 s ahead stays in memory, so a false witness stores nothing that outlasts its member.

| other attempt | result |
|---|---|
| date the recovery by the current clock and the monotonic time since | failed its own test with clocks behind, and needs a correction that may never come |
| keep the history of the clock's steps | rejected on paper: a clock that is behind reaches the opening's time by itself |
| recover again for each missing value | rejected on paper: with a node down, that may need an attestation |

**Cost.** After a loss with clocks behind, the committee refuses queries until they are corrected or catch up. An acceptor that has missed a restarted node's last value
blocks that member's registers for three round trips. A member that cheats can now feign a loss at any time, and stop an acceptor until it is removed; the log names it.
Emptying the decision logs after a [long clock error](long-clock-error-stops-committee.md) also needs the members' saved openings deleted.

**Tests.** `earlier_ids_expire_after_disks_are_emptied_while_the_clocks_are_behind` in the simulator. In the acceptor's tests, `missed_value_is_no_loss_after_a_step_of_the_clock`
and the five that follow it.

## Second pass

The independent tester of the fixes, a model, found two more cases.

| symptom | fix | test |
|---|---|---|
| An opening that was saved while the clocks were a day ahead stayed a node's latest, and a loss then stopped the committee for a day. | Openings are ranked by their IDs alone. | `later_id_replaces_an_opening_that_was_saved_while_the_clock_was_ahead` |
| The clocks were corrected after the watermark was stored, and an ID of a node that was down got a second answer. | While a witness shows the clock to be behind, its correction raises the watermark. | `late_correction_of_a_clock_that_a_witness_shows_to_be_behind_raises_the_watermark` |

## What stays open

- A lost ID above every witness's opens again if the clocks stay behind, no witness shows that they are, or the aggregators restart for their correction. Nothing then bounds it.
  `known_issue_a_clock_that_stays_behind_reopens_lost_ids_above_every_witness` is expected to fail.
- An acceptor cannot tell a lost ID of clocks that were ahead, or a false one, from a true one while its own clocks are behind. It refuses.
  `known_issue_a_witness_of_a_future_id_stops_an_acceptor` is expected to fail.

The first has no fix: every running node has the same state as after a loss with right clocks, in which that ID is new. For the second, each attempt ended the outage, and reopened a lost ID:

| attempt | result |
|---|---|
| limit a witness to 2 minutes after the recovery | failed `loss_expires_only_earlier_ids_after_a_step_of_the_clock` |
| let a witness that is over 60 s ahead block only its own member | failed `witness_protects_the_lost_ids_of_other_members_while_the_clock_stays_behind` |
| acceptors authenticate each opening, so that a witness cannot be false | not built: it would stop a cheating member, but needs a new key and a new wire format |
