# Staging, the maximum report age and flag details, tested from the manual

The independent tester of these features, a model, read their changes and ran each on clusters of real processes, on one busy machine. No run gave a wrong answer or lost a report.

| subject | run | result |
|---|---|---|
| Age sweep | One member of three nodes with 150,000 reports of random ages. Sweeps met three killed leaders, an import, three versions in 5 s, an emptied disk, a compaction, and a restore after the loss of all disks. | Every node ended with the expected identifier count. All 6,180 verdicts were complete, and each identifier's result fitted a maximum of the running change. |
| Age, owner down | The maximum fell while the member was covered. | Its old reports counted until its return, as the manual says. The verdict had `may_include_expired`. |
| Age at midnight | 5,000 reports became too old at each of two members, one of them covered. | Both stopped counting between two queries 50 ms apart. |
| Upgrade | Eight members of release 0.5.0 were upgraded, and then used all features. | Details started with the last member's agreement. A query ID of the old release kept its answer. |
| Staging | Under queries: three newcomers, one of them down and uncovered at its activation, and then two removals. | Only the newcomers' cohort was omitted. All 1,124 retries gave their first answer. |
| Details | Paused aggregators, a member down, own levels, other forms of an identifier, 2,100 requests in a day. | 3 s with one of three aggregators paused, and 503 with two or without a member. Exactly 2,000 succeeded. |
| Recommended scorer | A new node, a running one, `none`, and unusable files. | As described, except for the line below. |
| A dispute under a reverted version | With and without its [fix](../bugs/dispute-under-reverted-version.md). | It closed only with the fix. Under an unapproved removal, it waited for an approved version with those members. |

## Found

- **Removing two of three activated members exposes the third through complete verdicts**, by comparison with the version before the activation. The manual advised removals in twos, and the review said that
  the exposure needs verdicts that omit a cohort. No exact sum can hide it. The review now names a member that is the only difference from any older version.
  It still does not combine three sums, or allow for the querier's own level: of two that remain, each can compute the other's levels from complete verdicts.
- The manual's line `scorer = { ... }` gave `duplicate key` in a generated `node.toml`, which has a `[scorer]` table.
- The manual did not say that a staged member gets details without having agreed, or that verdicts do not show a running sweep.
- Three of the simulator's mutations no longer applied, and `scripts/check_mutations.py` did not copy the workloads that the simulator includes. CI does not run that script.
  The three are detected again; the other mutations were only matched against the source.
- `shards_send_each_query_exactly_once` counted the response to an early hedge as a second query. Mock nodes that answer after 300 ms made it fail, and it passes with them now.

Not tested: a member with a scoring service, several committees, and sweeps over millions of reports.
