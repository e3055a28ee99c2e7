# Reproduced bugs without a fix yet

Independent testers, all models, showed these on processes, each with a passing control. None has a test in the repository yet.

| tester of | steps | effect | cause |
|---|---|---|---|
| the clients | Report a UDID under 0.4.0 with a scoring service, and upgrade. | Complete verdicts fell from 4 to 1 for over 29 s. | The scan for device forms zeroes the service's levels. |
| the clients | A service finds cases by `identifier_value`; query a reported UDID in another form. | Level 1 instead of 4, also after `rescore`. | Each form is scored on its own. |
| the clients | Stop the leader's scoring instance after its first call for a report. | The fallback level stays, without an error in the status. | Followers take over sweeps, but not rechecks. |
| the clients | `import --rebuild` a CSV export of 0.4.0 with values that are now invalid (one run). | The rows are rejected. | Not recorded. |
| the core | Reboot all aggregators a day ahead, and correct them. Reset one's connections so that it misses an accept. Restart the querying node. | It expires all IDs until the next day; restarted peers copy that watermark. | `aggregator/witnesses.rs` compares an opening's corrected time with `merge.started_at_ms` of the wrong clock. Deriving that from the monotonic clock may fix it. |
| the core | One slow member, at 1 query/s. | The advice sometimes says `safe`; after that stop, one querier had no complete verdict. | [A delay is discarded after 5 s](bug-stale-delay-at-idle-coordinator.md). |
| the operator's tools | Withhold approval of `--cohort-size 1`, remove the former mate, and revert. | Two verdicts differ by the withholder's levels. | `list_excluded_members` drops mates that have left. |
| the operator's tools | Remove one member and add two in one version. | Two verdicts differ by the leaver's levels, without a warning. | `exposure.rs` takes a newcomer's level for unknown, but it is 0. |

## Leads

- A scorer was changed on two of three nodes, and all were killed. In the next seconds, a complete verdict had the old level. Seen once.
- A member saved reports and stopped at once; the first complete verdict had another sum than expected. Seen in one of four runs. Both may lie within the 5 s of P4.
- Reads at just-restarted nodes said `live` up to 42 s after an expiry, and a cover kept its levels for 12 to 20 s after a mass expiry.
- A member that is down, and once approved cohorts of one, may stay covered under a later, unapproved version with that size.
- Aggregators that restarted with 900 KiB free still refused after the retention period. A padded segment with only marks may never be truncated.
- After a restart of node 0, its four siblings refused about 40 queries in 3 s.
- A store leader with slow links to its siblings, or a partial cut from the aggregators, did not hand over. A fixer could not repeat the second, and saw 3 of 20 saves fail in the first.
- Reordering two aliases of one email address changes a row's derived ID.

## Authenticated sums

[This patch](patches/authenticated-sums.patch) makes a gateway refuse a token, sum or share that an aggregator altered, and limits a member's pings. It needs manifest format 3,
which 0.4.0 cannot read. Its own tests pass. It is not applied, because the full test suite, the peak benchmark and an independent tester have not run on it.

## Approval across versions

[This patch](patches/approval-across-versions.patch) addresses both privacy finds, and the lead on a repeated lowering, which unit tests confirm. It is not applied, because only some suites have run on it.
A withholder is still exposed if its next mate has no reports, and the advice to add members beside a removal is still wrong.

## Slow store nodes

The independent tester of the store, a model, found two outages. With 250 ms of one-way delay between a leader and its siblings, 34 of 35 saves got 503; `Fitness` ignores those links.
With syncs of 2.3 s on two of three nodes, no node was ready after an attempt to hand over.

## A reverted fix

"Reject imported totals by shape, and ambiguous Java-form rows" made `import --rebuild --skip-invalid` reject a row that 0.3.0 had saved without its address, which
`member_rebuilt_from_files_counts_only_once_it_accepts_the_loss` showed. Its rule for totals was not the cause.
