# A replica that caught up applied a whole mass expiry in one transaction

**Found by** a developer, a model, in a review of the state machine. It has not been shown on processes.

**Cause.** A transaction ended after 4,096 operations and entries. But an empty command expires 1,024 reports, and one operation sweeps or decides as many, so a transaction could hold millions in memory and under the lock.

**Fix.** It also ends after the entry that reaches 8,192 reads of reports. The table of API tokens is now encoded once for a transaction, and not for each of up to 1,000 changes.

**Cost.** None is known. The result never depended on the division into transactions.

**Test.** `replica_that_catches_up_divides_a_mass_expiry_into_transactions`.

The review found the other operations bounded by constants, some of them large:

| work | bound |
|---|---|
| one step of a cursor, or of a dispute's decision | 1,024 reports of 64 identifiers |
| one batch of a purge | about 8,000 reports of 64 identifiers |
| discarding the shards | 262,144 level changes |
| activating a service's levels | about 50,000 |
| pruning the audit log | 10,000 entries |
| a tally or a timeline | one entry for each distinct confirmation day, of 65,536 |
| the row of approvals, or of API tokens | 1,000 and 4,096 |
