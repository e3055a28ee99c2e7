# Suspensions

Release 0.6.0 stored a suspension as an amendment of `expires_at`. Testers showed more than ten bugs from that: every path that copied or changed a record had to know the
dispute's rows, and none could suspend one identifier of a report. A dispute's list of reports was also fixed at its arrival, and a backup had decisions instead of their effects.

## The design

- A **link** is a row for a disputed token and a report. It says whether the report names the token, which disputes suspend it there, and which has retracted it.
- Counting a report skips its suspended links. Expiry, the maximum age, amendments and restores all count through that function, so none needs to know of disputes.
- From a token's first dispute, every write of a report keeps its link. A set of the disputed tokens in memory spares all other reports a read.
- A **search** links the earlier reports. It scans until one report gives the identifier, and then reads that identifier's search rows. Its position is replicated.
- A **decision** names up to 1,000 reports in each step, and each is checked when the step is applied. The leader finishes an interrupted one.
- A **backup** has each dispute with the IDs that it has affected. A restore merges those, in any order, before or after the reports.

## Options

None of the rejected ones was built or measured.

| question | chosen | rejected, and why |
|---|---|---|
| what is suspended | A token in a report | The token: one row and no steps, but a new fraud on that identifier would be acknowledged and flag nothing. |
| where | A row of its own | A field of the record: it could not precede its report in a restore, and every write would have to carry it over. |
| a report after the decision | It counts, and the dispute names it. | A repeated `suspend` takes it in: clients hedge and retry, so a late duplicate would suspend a report that nobody has reviewed. |
| the reports of a token | Links | The identifier's search hash in the dispute: it would outlast the erasure of the reports, and can be tested with the storage keys. |
| the API | The state `suspended`, and `suspended_identifiers` | Only the field: a program that reads `live` would take the report for counting. |
| the migration | A log entry for each page of disputes, which is also the restore of an old backup | At the start of each node: nodes are upgraded at different log positions. The old operations keep their code for the same reason. |

The migration gives a report its own expiry back under the next revision, so that a backup from before it is a duplicate and no conflict. A restored amendment with that number replaces it. It spares a report
[whose suspension an amendment had ended](../bugs/upgrade-suspends-reinstated-report.md), unlike a restore into a store that lacks the decision. Until its entry is applied, about a second after the store is ready, reads show the old expiry.

## Costs

- Each save, amendment and expiry looks its tokens up in the set. That was not measured.
- Listing a dispute reads all links of its token.
- A decision takes one more log entry, which waits until every step is published.
- A backup names each report once for each dispute about its token.
