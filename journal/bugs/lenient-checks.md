# Checks that were weakened after a failing run

A review of the journal and the manual, by a model, listed limits and allowances that had been widened after a run failed them. Each hid
a miss, because the output then said "0 violations". The strict forms are back. Where the system misses one, that is an expected failure.

| check | it excused | now |
|---|---|---|
| simulator: high load, an isolated coordinator, packet loss | results below the targets | `known_issue_` tests assert the targets, and fail. |
| simulator: two silent coordinators | 2 lost queries, although 0.3.0 lost 0.86 | A `known_issue_` test asserts 0.86 on 192 seeds, and found 1.44. |
| simulator: a partial partition | everything but one seed | 16 seeds pass. |
| promise check: 503 | any in 5 s after a start | a violation |
| promise check: a failed connection | any in 1 s after any downtime | It needs a downtime of 0.8 s, or a started process without a response yet. |
| promise check: a paused node | late responses and closed connections | a counted known issue, and a violation |
| promise check: a stall of the client | a late response | a violation |
| promise check: refusals | all | a counted known issue where consistency is expected |
| promise check: IDs from a wrong clock | any 410 or 422, and any decision | The status must fit the timestamp, within 1 s, and the decisions are read back. |
| promise check: scenarios | a member's reboot under wrong clocks, and five scenarios with mixed releases | All run. |
| `nilhaven bench` | late responses, beside `violations=0` | The line names them there. The exit status still ignores them. |
| upgrade tests | incomplete verdicts near a slow query | They still do, to pass on a busy machine. `rolling_upgrade_omits_members.py` excuses none, on delayed links; it found none in three runs. |
| power loss and failed syncs | no test on one machine | `tests/power_loss`, with a control whose syncs have no effect |

The cost is that the promise check needs an idle client. At a load average of over 150, four scenarios gave three violations, all
responses that were late during a stall of the client.

Not done: rollbacks are not tested, and the simulator still runs no TLS, HTTP, Raft or files.

## What a second reader found

An independent tester, a model, found no check weaker than before, but several that still excused too much. Three are now strict, each with a test in `tests/promises`:

- A 422 passed for a query ID that was only 2 s ahead, although the limit is 60 s. Any 410 or 422 was excused with a single wrong clock too.
- Refusals were counted without a bound, so a consistency phase with only refusals had no violation. Over 5% is one now.
- A pause of 5 ms just before a response turned any delay into a known issue. Only the paused time is subtracted now.

`export_pages_through_imports_and_retractions` has the default request timeout again. The failure that led to 30 s was not recorded. With 28 copies of the test on one core, its import
timed out in 34 of 56 runs, which is the documented response to overload. With 6 copies, all 48 runs passed.

These are open:

- `rolling_upgrade_omits_members` is not strict, and ignores refusals. The control of the power loss test shows that lost reports are detected, but not lost votes.
- In the end-to-end test of the scoring service, a recheck can deliver the new level even if `rescore` does nothing.
- The simulator's costs of token verification come from the fastest AVX-512 samples, and were chosen after eight tests had failed.
