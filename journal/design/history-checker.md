# The history checker

## Problem

Every answer of a run has to be checked, at up to 25 million queries and 2 billion flagged identifiers, while reports
race with queries and nodes lose their disks. A checker that is too strict raises false alarms, and one that is too
lenient proves nothing.

## Choices

**No table of identifiers or query IDs.** An identifier's holders are a function of the seed and its index. A query ID
encodes its stream and sequence number through an invertible multiplication, so decisions join answers by sorting two
arrays. `examples/checker_cost.rs` checked and summarized 25,004,482 answers in 29 s of wall time on a machine with a
load average of 170. With their generation it took 51 s of user CPU time and 2.8 GB, and it found exactly the 1,132,696
wrong answers that were planted.

**Ranges of levels, not subsets of reports.** A report may count from when it is sent, and must count 5 s after its
acknowledgement. Enumerating the subsets of undecided reports is exact, but exponential on a hot identifier. All built-in
scorers are monotonic in the set of reports, so the certain reports give a lower bound and the possible ones an upper
bound, each by binary search in cumulative features. The check is exact for the history and for one report per member.
With several undecided reports at one member, it accepts a level between the bounds that no subset gives.

**New reports never name a history identifier.** Otherwise a second run on one cluster would need the first run's
record. Reports do repeat one another's identifiers, so merged features are still exercised. A new report on top of a
loaded one is not.

**Outages are inferred from decisions, not from the fault plan.** The plan knows nothing of stalls, overload or faults
injected from outside. A batch is dated by a query that got its final answer within 500 ms. Dating it by its query
IDs would be wrong: a retry that is first decided 20 s later would show an absent member as present at the time of the ID.
An absence counts as proven only if every half second of it has a batch, so a quiet period does not look like an outage.

**A missing majority is counted, not flagged.** An acceptor may keep only its highest ballot, so the evidence that a
value was chosen can be gone by collection time. The answer must then match some accepted value, and is counted in
`unconfirmed_answers`. Two values that each have a majority are always a violation.

**Decisions are collected after a short run.** Exporting them costs the aggregators CPU time, which would be charged to
the queries. Exceptions: a node is read 2 s before it loses its disk, and long runs, short retention periods and
remote clusters are read continuously.

**Lateness is not a violation.** The exit status would otherwise depend on the machine's load. It has its own keys.

## Evidence

Hand-built histories break each promise in `checker/tests`, each beside the nearest correct history. On real processes,
`faults.toml` scaled down to 8 members and 40 queries/s gave 5,029 checked answers, none unconfirmed, and no violation.

## Covered members

The cohort rule now takes the live and the covered members together, and a covered level gets the same range as a live one. The
inference of outages above served only the fresh lane, and is deleted (last in commit `d6730d8`). A history of version 1 gets a weaker
rule instead: a live member outside the set may add any report of the run. Keeping 200 lines for old files was the alternative.

## The violations of `maintenance.toml` in 0.2.0

One of ten runs had 2 violations of an unrecorded kind. With the 0.2.0 executable:

| queries/s | queried identifiers per second that the run itself reported | runs | violations |
|---|---|---|---|
| 600 | about 80; the unchanged workload has 55 | 14 | 0 |
| 1,500, with `history.identifiers=0` and `flagged_fraction=1` | about 3,400 | 4 | 1, 2, 3, 0 |

All six were `report_miscounted`, with one term too many. I expected a false alarm from the inference of outages, but the checker
was right. Each report was filed 3 to 7 s into the run, by a member that was then down from 10 to 45 s. At 48 to 56 s that member
was back, but left out of a query's set by a neighbour's outage, and it added the report in its fresh lane. The lane measured a
report's age in store time, which stands still while the whole member is down, and compared it with an outage's length in real time. A
report of 45 to 50 s therefore looked 35 s younger. The sums held a true level, but one that the cohort rule had to hide. The
original two violations were not saved, so it is only likely that they were the same. The fault went with the fresh lane, and the
weaker rule for old files does not report it.
