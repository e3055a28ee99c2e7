# Review of the open bugs of release 0.7.0

An independent reviewer, a model, read the journal entry of each [known issue](../../docs/known-issues.md) that loses data, answers wrongly or leaks, and of four outages.
The question was whether it has a real attempt that failed, or a sound argument that no fix exists. This is a reading: no attempt was repeated, and the reviewer built none of the fixes in the last column.

**Result.** Most entries argue that a fix costs too much, not that none exists. Wherever the last column is not "none", **a fix is left to try**.
Among lost data and wrong answers, only wrong clocks at the founding, the polling scorer and values that are also valid identifiers have none at all. Three leaks have neither an attempt nor an argument.

## Lost data

| subject | evidence | judgement | fix left to try |
|---|---|---|---|
| [A restored purge of 0.6.0 erases a renewal](../bugs/restore-repeats-lost-purge.md) | three partial fixes, argument | Old purges and retractions are indeed equal. That forces a conflict, but not an erasure. | Mark new tombstones, and restore unmarked ones like a backup of 0.6.0. Some old retractions then become named conflicts. |
| [A lost amendment of 0.6.0 is omitted](../bugs/restore-guesses-order-of-old-backups.md) | partial fix, argument | Sound: two histories give equal files. The silence is a choice. | None for the data. The restore could name such reports, with false alarms. |
| [Memory snapshot](../bugs/memory-snapshot.md) | three partial fixes, argument | Sound until the node reaches a peer. No real snapshot was ever resumed. | In part: the hypervisor's generation ID, and a cookie in every write. |
| [A read's audit entry](../design/write-policy.md#the-attempt-for-reads) | measured attempt, argument | Sound with one of three nodes down, but not with all running. | Wait for three copies and the witness while all respond. A read then takes about 127 ms instead of 11. |

## Wrong answers

| subject | evidence | judgement | fix left to try |
|---|---|---|---|
| [Expiry under a cover](../design/exact-expiry-under-a-cover.md) | two prototypes, rejected for their size | Real attempts. The entry itself shows that an exact design exists. | That design, with answers of 11 times the size. [Switches](../design/expiry-switches.md) remove 90% of the late answers. |
| [A member cheats](../bugs/cheating-organizations.md) | prototype of a range proof, argument | A real attempt, outside the protocol. No promise covers it. | Range proofs for live members. No design exists for covers. |
| [A second answer after lost disks](../design/lost-decision-logs.md#limits) | many fixes, argument, and [two prototypes](../design/lost-decision-logs.md#attempts-at-the-last-two-limits) since the review | Sound for replaced aggregators, lost records and a return of all machines and clocks. The entry admits a fix for the two other cases. | Both were tried, work, and were rejected: a sync before each response delays every query, and an unknown lead of 60 s refuses queries for a minute after ordinary reboots. Untried: siblings acknowledge each lead or position. |
| [Wrong clocks at the founding](../bugs/clocks-ahead-at-first-start.md) | argument | Sound: the inputs equal those of a later, correct run. For k new members while all older ones are down, that is only asserted. | none without an external source of time |
| [A polling scorer's fallback](../bugs/polling-scorer.md) | two attempts, argument | Sound: the level does not exist before the poll. | none |
| [Truncated or joined values](../bugs/joined-and-truncated-identifiers.md), masks and model codes | rules built and undone, argument | Sound: each is also a valid identifier. | none |
| [Caixa and LEIs](../bugs/second-forms-of-identifiers.md) | rejection built and undone | Sound only for an account without its operation code. | Normalization version 4, which converts the other forms. |
| [Ignored columns](../bugs/screen-misjudges-ignored-columns.md#what-stays-open) | measurement, argument | Sound that the values cannot decide. It does not consider asking. | Require every column to be mapped or ignored by name. That breaks documented commands. |
| [An old alias counts twice](../design/import-content-ids.md) | partial fix, argument | Sound for a retracted report, of which only the ID is kept. | **Built since, and [rejected](../design/import-content-ids.md#the-search-built-and-rejected):** a search finds a live one, but doubles an import's time and needs the scope `read`. A check in the store is left. |
| [`--changes-since` omits a row](../bugs/screen-changes-list-unchanged-row.md) | two partial fixes | It is listed among the outages, but is a wrong answer. The heuristic prefers an omission to a false alarm. | **Built since:** a row is listed when in doubt. None for a replaced customer whom only a volatile column tells apart. |

## Privacy and security

| subject | evidence | judgement | fix left to try |
|---|---|---|---|
| [A revoked token at replaced nodes](../bugs/revoked-token-on-isolated-old-disks.md) | partial fix, argument | The node cannot tell this from an outage. But only revocations must work then, not exports. | [Built since](../bugs/revoked-token-on-isolated-old-disks.md#replaced-machines-that-keep-running): unverified reads and backups need `http.recovery_token` once the last read of the fence is 3 s old. |
| [A `submit` token confirms a guess](../bugs/report-state-confirms-guesses.md) | partial fix, argument | Sound: a retry and a guess have the same bytes. | None for the guess. One audit entry could count the wrong ones. |
| [The checksum of an erased identifier](../bugs/checksum-of-erased-identifier.md) | argument | Sound for the API. It does not cover exports and backups, whose checksum has no key and allows guesses offline. | A keyed checksum, for those files only. |
| [A lone leaver](../bugs/member-change-isolates-mate.md) | argument | Sound for exact sums. | none |
| [Sums of several versions](../bugs/member-change-isolates-mate.md) | partial fix, argument | Sound while incomplete sums are returned. | In part: keep the successor of an unaltered pair. |
| [An omitted cohort's sum](../bugs/omitted-cohort-exposes-sum.md) | argument | Sound for a real absence. For a provoked one it shows only a cost, which was not measured for lack of time. | Only complete sums for an early cut-off. Distant queriers get more refusals. |
| [A change at a member's return](../bugs/return-exposes-expired-levels.md) | argument | Sound for a write just before a cover. It predates the exact design for expiry. | Exact expiry under a cover, above. |
| [An undeclared aggregator](../bugs/undeclared-aggregators.md) | partial fix, argument | Sound that old enrolments do not show it. It considers only ending all covers at the upgrade. | Require a new declaration for the next manifest version. |
| [Former holders](../bugs/former-holders-recognize-flags.md) | two fixes, argument | Sound until the rebuild, unless the cover ends. The restarted node has no argument. | Store the floor. |
| [A return after a manifest change](../bugs/former-holders-recognize-flags.md#a-smaller-loss) | **neither** | Three designs on paper, and no time. | Salted commitments, or a Merkle root. |
| [A cover under an earlier approval](../design/approvals-in-minimums.md) | argument | It shows a cost, most of which comes from waiting for the relays' status. | Score under an approved version only once its minimum is stored, and let the leader tell its siblings. |
| [Old node certificates](../design/node-certificate-expiry.md#limits) | argument | It shows a cost. Retiring the CA is a remedy. | A last day that the consortium signs. |
| [Secret-dependent addresses](compute-cost.md) | **neither** | It is only recorded. Valgrind found it, so a deterministic test is possible too. | Read whole tables with masks, and rotate in constant time. |
| [A corrupted slot](../bugs/cheating-organizations.md#holders) | argument | It shows a cost in availability. No promise covers it. | Require two table holders. |
| [A hidden copy of a secret](../bugs/interrupted-write-keeps-secret.md) | two fixes, argument | Sound: Linux cannot link over an existing file. | none |
| [Used blinds in memory](../bugs/used-blinds-linger.md) | partial fix, argument | Sound for current queries. The generator's key also gives the blinds of all earlier ones. | **Built since:** a reseeding each second. Clearing the stack and freed memory is left. |
| [Disputes after a relay's restart](../bugs/relay-restart-groups-disputes.md) | **neither**, after a partial fix | The entry says that it was not tried. | Relays copy notices from each other. |

## Outages

| subject | evidence | judgement | fix left to try |
|---|---|---|---|
| [410 after a reboot of everything](../bugs/one-reboot-expires-ids.md) | argument | Sound: a restored snapshot has the same inputs, and an answer could be a second one. Release 0.6.0 answered in both cases. | none without a counter outside the disks |
| [A bulk change withdraws the cover](../bugs/bulk-change-withdraws-cover.md) | argument, and a prototype for expiry | Sound that keeping the tables would give wrong answers. | In part: rebuild from the timelines. |
| [Covers that do not decode](../bugs/cover-does-not-decode.md) | argument | Sound that some rate remains, but not that it must be this one. | In part: a fourth digit, for a quarter more bytes. |
| [A restore needs every committee](../bugs/restore-needs-every-committee.md) | argument | Sound: an unreachable committee can still renew the former nodes' lease. | none |

## Changed tests

The reviewer also read the tests that were last changed for this release, except those of the store and of restores. No assertion on the product was lost.

| change | judgement |
|---|---|
| [The near coordinator in virtual time](../bugs/routing-test-ran-on-real-time.md) | Stricter: no loss instead of 1%, from 2 s instead of 18 s. It has no real sockets. With the fix reverted, the reviewer also got 126 of 411 queries lost. |
| [The scan of stores](../bugs/promise-scan-was-blind.md) | Stricter. The raw search is unchanged, and each new rule has a positive control. |
| [The wait after a power loss](../bugs/tests-raced-with-the-nodes.md), from 60 to 121 s with failed syncs | A longer limit, but the former one was below the documented refusal of 61 s. The case without failed syncs keeps 60 s. |
| Token files, pauses and the expiry's set-up | As strict. The wait for the token file covers only a creation, so the last revocation is still tested at once. |
| Console tests wait for earlier faults to end, and short runs of `bench` take 6 s instead of 2 | Longer waits in tests that assert no speed. A fault that never ends, or a wrong answer, still fails them. |
| The differencing poller skips refusals | As strict for privacy: every verdict is still checked, and each member must get the expected one. |
| [Three tests of the log check](../bugs/cold-restore-answers-again.md) | Their former input was a wrong answer's, and is now tested with the opposite result. Their added statuses raise no position, so the saved record still decides. The test of idle marks fails if the marks are ignored. |
