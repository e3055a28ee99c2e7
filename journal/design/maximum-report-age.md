# A maximum report age, and a recommended scorer

## Problem

In a trial as a bank, a case from 1995 and today's mule gave the same verdict, and three old cases gave `known_fraud`. One case scored 1, 2 or 4, by member.

## The age

| option | why not |
|---|---|
| Level 0 in the scorer if the latest confirmation is too old | The index has one summary for each identifier. Old reports would still count beside a new one, and a report with its own level has no day there. |
| Refuse or rewrite `expires_at` when a report is saved | Saved reports would stay. A retry would conflict after a change, and a raised maximum could not undo it. |
| A second cursor over a second order, by `confirmed_at` | It needs no sweep, but repeats the look-ahead, the timelines and the handling of wrong clocks. |
| **The expiry order holds the earlier of `expires_at` and the end of the maximum** | Chosen. The others were not built. |

The maximum is replicated with the store's progress, with the position of a sweep by report ID. So every replica knows which maximum applies to a report, and no record changes.
One log entry sweeps 1,024 records, or 4,096 identifiers. A report that stays live keeps its tally and its service level. The manifest version orders the maximums, so a leader with an older manifest reverts nothing.

- The age ends at midnight UTC, where covered answers are exact for any number of reports.
- A purge still goes by `expires_at`. Otherwise a majority of aggregators could make every member's nightly purge delete its reports.
- The sweep's entries do not wait for the write gate one by one, which would allow about one a second. A concurrent loop passes the gate, so a member whose tables fall behind withdraws as usual.
- With a maximum, every report has a row in the expiry order, and every member depends on the agreed time.

The first version bounded only the records. With the synthetic history, whose reports have about 700 identifiers each, one entry then stalled a store for seconds, and a save got 503.

One run with the test profile on a busy machine, six members of one node. The largest had 301,000 reports and 905,000 identifiers. All 112 queries of the run were complete, and every save succeeded.

| change | its identifiers afterwards | time | covered |
|---|---|---|---|
| none to 10,000 days | 905,000 | 12 s | throughout |
| to 180 days | 552,000 | 46 s | again after 43 s |
| to none | 905,000 | 30 s | again after 23 s |

## Changing the maximum

A sweep takes hours in a large store, and all members sweep at once. Omitting those that have not finished [refused all queries](../bugs/report-age-change-refuses-queries.md).

| option | why not |
|---|---|
| The maximum takes effect at a stated time, and stores prepare for it | A store would hold both orders, and a timeline in memory for every identifier that changes. Timelines and standby tables cannot express a revival. |
| Levels that are right without a sweep | The index has one summary for each identifier, as above. |
| A sweep of only the reports that change | It needs a second order. A first maximum changes most reports, so the outage stays. |
| Each member marks its contribution, and a verdict says whether any did | The most precise, and it needs no second version. It changes the value, the votes and the decision log, and shows when the slowest member finishes or returns. |
| The manifest allows former maximums until a stated time | Signing can outlast a default period, which brings the outage back. Members, holders and retries would have to agree on the time. |
| **The manifest allows former maximums until a later version ends that** | Chosen. The others were not built. |

The verdict's field is a function of the value's manifest version. So a retry repeats it, and it says nothing about any member.
A leader starts its sweep only once it accepts no batch of a version without the setting, which takes 15 s. A sibling that installs the manifest later accepts such batches for that much longer.
Tables from the middle of a sweep name the maximum 0, so they stop counting with the second version.

## The scorer

The manifest holds the table as a string of TOML. As JSON numbers, the thresholds would make the hash depend on float parsing, and `inf` could not be written. It would also make the manifest crate depend on the gRPC client.

It is a recommendation. Applying it automatically would replace a bank's own model and withdraw all covers at once, and no other organization could verify it anyway.
