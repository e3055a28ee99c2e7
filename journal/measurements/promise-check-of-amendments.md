# Checking the promises with levels, amendments and staged batches

An independent tester, a model, took the promises from the manual, and ran `tools/promise_check` and a second recorder and checker from outside the repository.

## New promises

| promise | rules in `tools/promise_check` |
|---|---|
| An identifier has the highest own level, or the scorer's for its other reports. A victim flags nothing. | `report_missing`, `sum_too_high` |
| An amendment or a pushed level is atomic and durable, and shows within 5 s, live or covered. | those, `level_never_written`, `amendment_lost`, `wrong_read`, `wrong_export` |
| Only a higher revision changes a report. The original save stays a duplicate. | `stale_revision_accepted`, `saved_twice`, `false_report_conflict`, `retraction_lost` |
| An amendment erases what it replaces. | the scan of the disks |
| A staged report may count and may be lost. Its commit acknowledges it like a save. | `report_missing`, `report_lost` |
| `require_complete` decides no incomplete verdict. | `required_complete_ignored` |
| `may_include_expired` is present exactly if a member is covered. Honest members never cause `tampered`. | `wrong_may_include_expired`, `false_tampering` |

A lower and an upper bound on a sum no longer suffice: while a level changes from 2 to 4, 3 is wrong. The checker now computes the set of allowed levels.

## Results

Each figure adds two runs, with 6 members of 3 nodes, committees of 5 and a debug build. The load average was 40 to 200 on 32 cores, so the 200 ms were not judged.
Nodes were killed, paused, partitioned and restarted on old and empty disks. The outside recorder also changed manifests and single clocks. The runs on 795801e6 were shorter.

| | 32d507cb | 795801e6 |
|---|---|---|
| **`promise_check`**: scenarios | 10 | 7 |
| sums checked | 43,594 | 28,158 |
| acknowledged reports; amendments | 14,833; 1,061 | 13,982; 671 |
| IDs decided with `require_complete` | 858 | 596 |
| violations other than of P1 | 0 | 0 |
| late beyond a node's pause, or during a client stall | 127 | 0 |
| **outside checker**: sums checked | 85,143 | 51,947 |
| acknowledged reports | 4,738 | 5,559 |
| lost writes, changed answers | 0 | 0 |
| expired report of a covered member counted (a known issue) | 128 | 66 |
| other wrong sums | 0 | 0 |
| erased identifiers in a kept `quarantine/` (documented) | 5 | 0 |
| late, counting the time for which the node was paused | 27 | 76 |
| refusals; incomplete verdicts, with faults within the tolerance (heuristics) | 5; 60 | 1; 2 |
| incomplete verdicts with many faults | 478 | 24 |

The late responses, refusals and incomplete verdicts were not investigated. On 60cbd8a5, 12 scenarios, four of them with wrong clocks, had no violation in 51,110 sums.
Not run: separate machines and power loss, five nodes per member, `POST /v1/report-levels`, and a scoring service.

## False alarms

- **410 for IDs a few seconds old**, 2,352 times on 60cbd8a5, looked like a false detection of [lost logs](../design/lost-decision-logs.md). The outside recorder founds a consortium, deletes all
  data, founds it again, and later gives a node the `manifests/` of the first founding. That node's `openings.json` knows a committee whose disks are all gone.
  All five detections followed a restore of that directory. With the file deleted from the initial copy, four runs had no such 410.
  One stale file on one node thus expires the IDs of its whole member. The problem's `detail` then still blames the retention period, which misleads.
- **An identifier survived compaction**: the new workload expected an erasure after changes of the level alone.
- **`report_lost`**: the new checker took a commit for a save, although the staged report's receipt was `retracted`.
- **`late`** at paused nodes, 378 times: the checker assumed a timeout of 5 s for queries, which have 2 s.
