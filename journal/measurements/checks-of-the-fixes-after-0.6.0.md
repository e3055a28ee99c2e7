# Independent checks of 0.6.0 and of the first fixes after it

All testers were models that had written none of the code. They used separate processes on one busy machine, and debug builds for the fixes, so no run says anything about the 200 ms.
Each find has an entry in [bugs/](../bugs/), or a row in the [known issues](../../docs/known-issues.md).

| subject | code | finds | what held |
|---|---|---|---|
| core | 0.6.0 | 5 | recorded runs with added committees, replaced aggregators, and power losses and full disks on ext4 |
| clients and connectors | 0.6.0 | 9 | a scoring service with 500,000 reports; interrupted imports and screenings; 172 file variants |
| operator's tools | 0.6.0 | 5 | 265 kills, power losses and disk errors in compactions, snapshots, restores and migrations |
| backups and suspensions | 54494d48 | 10 | five model runs with 32 losses and restores, also from 0.6.0 |
| lost logs, time and tokens | 54494d48 | 9 | 48 random restarts of a committee; upgrades from 0.6.0 |
| files and scoring | 1b30dc4e | 8 | failing instances with kills of the leader; 46 file variants |
| markers and histories | 1b30dc4e | 4 | 140,000 requests with 370 faults: no second answer and no lost report |
| the fixes of those finds | e9addd11 | 4 | hot identifiers from 0.6.0 through an upgrade; a change of the maximum age |
| last history check | c76f2709 | 2 | 50,200 requests with 110 faults and no violation; the checker noticed 33 of 33 corruptions |

A further history of the last check, with changes of the maximum age, had 339 violations. All lay in the deferred sweep or mixed two maxima, which its checker does not model, and the tester found them documented.

**What it showed.** Every group of fixes had gaps or regressions that its author's tests had passed, and so had the fixes of those. Stricter input rules did the most harm: two were undone, because they made saved reports unmatchable.
In the check for lost logs, each closed second answer widened the cases in which unanswered IDs get 410.

## Leads that nobody has run

Restores:

- A backup of 0.6.0 keeps a suspension's expiry under `--without-disputes`, and a purge can then erase the report. Only the encrypted dispute has the former expiry.
- A restore that outlasts its approval fails, and must be repeated.

Store:

- A snapshot's receiver with a full disk retries without a backoff. `compaction_during_import_stalls_store` failed once in six runs after its fix, on an overloaded machine.
- Concurrent `retract` decisions once wrote two audit entries. A read just after a start on lost disks once had none.

These were followed up later:

| lead | result |
|---|---|
| An earlier history's `uphold` ends a later `suspend`, or its `retract` erases a report that was amended since. | By reading, both happen. They are the documented rule, that final decisions of every history stay, and were left so. |
| A replaced base prefers an abandoned higher revision. | Its lines are now compared by their [provenance](../design/report-provenance.md). |
| A purge erases a report that a backup of 0.6.0 has just restored with a suspension's expiry. | [Fixed](../bugs/restore-counts-while-it-runs.md). |
| A follower of 0.6.0 retries for ever. | [Fixed](../bugs/old-follower-retries-for-ever.md). |
| A superseded state directory outlives compactions. | [Fixed](../bugs/superseded-state-outlives-compaction.md). |
| An intact node that lags loses both siblings' disks during its transfer. | It [loses nothing](../bugs/write-copies-dropped-or-late.md). |

Queries and time:

- Provisional times never expire at an aggregator. By reading, they count only while it knows no observed time, and can then only put a first start in doubt. Their expiry would let a later jump of all clocks pass.
- Three other leads [were](../bugs/lead-never-falls.md) [fixed](../bugs/revoked-token-on-isolated-old-disks.md).
- Holders may recognize a returning disputer by when its votes are requested.

Set-up: an interrupted `org rotate-ca` or `org retire-ca` cannot be repeated.

## Earlier reproductions that the fixes have outdated

| script | why |
|---|---|
| `purge_during_restore_erases_suspended`, `suspension_missing_from_cover` | They wait for the state `expired`, or read the suspension's `expires_at`. |
| `decision_entry_has_two_copies` | A decision passes the write gate twice, so its kill after 0.25 s precedes the response. After 1.1 s it fails on 0.6.0 and holds now. |
| `follow_copies_unchanged_import` | Its limit does not allow for the audit entries that backups now have. |
| `concurrent_imports_share_files` | It opens `stdin.rejected.csv`, which now has a hash in its name. |

## After the changes of the query path

| tester, a model | commit | finds | result |
|---|---|---|---|
| lost logs and tokens | b0506c8d | 4, of which 1 was a regression | Three are fixed. A clean reboot of everything still gives 410 for unanswered IDs. |
| restores | f974825c | 6, of which 3 were regressions | Five are fixed. [One restore ends another's omission](../bugs/restore-ends-omission-of-another.md). |
| recorded histories | 0c480cad | 2 | [A lost audit entry](../bugs/flagged-queries-read-loses-audit-entry.md), and once `order=newest` lost its order after a restore. Both are open. |

The six histories had 229,915 requests, 820,853 more in floods, 593 faults, 54,905 short pauses and 22 restores. They showed no lost report, second answer or double count, and the checker noticed 32 of 32 corruptions.
282 sums counted a covered member's expired report, and 77 unanswered IDs got 410 after an attested restart while a member's node was cut off. Both bugs are known.

No tester has tried the fixes of the first two rows' finds. The histories did not cover 40 members, power loss, full disks, membership changes, scoring services, following backups or upgrades.

## Overload, outages and access

Three testers began on d14015a4, and one more tried each group of fixes. The machine had a load average of 100 to 480 on 32 cores, so no run says anything about the 200 ms.

| tester, a model | finds | what held |
|---|---|---|
| overload | 3, all in admission | 38 overloads with 152 faults: no wrong sum or second answer in 540,293 final IDs and 166,986 retries |
| recorded histories | 5: two second answers, two in restores, and a lost token | 176,614 requests and 567 faults, with added committees and two of five aggregators down. The checker noticed 30 of 30 corruptions. The loss of both complete disks during a snapshot transfer lost no report in 8 runs |
| operator's tools and clients | 4; the worst made replicas diverge after the upgrade from 0.6.0 | 157 kills, power losses and full disks in backups, restores, rotations and snapshots; a scoring service with 200,000 identifiers |
| fixes of access | 4, of which 2 were regressions | attestation in both orders; 1,159 refusals of a revoked token on old disks |
| fixes of covers | 2, and a weakened test | 46 stops at `safe`; statistics through 30 rounds of faults |
| fixes of restores and the audit log | 4, of which 1 was a regression | 44 restores after two losses against a model; nine changed archives |
| fixes of membership and files | 3, of which 1 was a regression | 14 manifest changes under faults; a consortium founded by 0.6.0 |
| fixes of the store | 3, of which 1 was a regression | 115 kills and pauses at the syncs of a recovery; two upgrades from 0.6.0 with equal replicas |
| fixes of the committee, and second fixes of access | 1 | added committees and foundings under faults; token copies on old disks |
| second fixes of covers, restores and files; recorded histories on 60e7e53d | 3: two spellings of input, and a failed restore on differing old copies | 101,845 requests and 216 faults without a lost write, wrong sum or second answer. One of the four histories ended in that failed restore, and one in a harness error, with 310 unexplained refusals |

**What it showed.** Random histories again found nothing, and reading the code did. Earlier upgrade tests had not compared replicas, so they missed that an old log entry had a new effect.
The merge of restores and the reload of revocation lists each needed a second attempt, and both then became one rule.

Leads that these checks did not run, with a link where one was followed up:

- `try_inherit_suspects` runs once, so it may miss a [loss between the handovers](../bugs/loss-between-handovers-answers-again.md) of an added committee's acceptors.
- A run of power cuts gave five second answers. The three that it printed are the known case of a member's only node that is [restored with the aggregators](../bugs/cold-restore-answers-again.md); the other two were not examined.
- A member whose three nodes returned on [different old copies](../bugs/remedy-for-differing-copies-loses-reports.md) stayed behind, and `restore` failed. Its status says to empty the older directories, which the manual does not cover.
- With `http.require_approval`, `backup --follow` [exits with 403](../bugs/empty-store-ends-approved-follower.md) if the store returns empty, since its approval is lost.
- A [power cut](../bugs/holder-power-cut-loses-cover.md#what-remains) while the holders' syncs are stalled: the advice stays `safe` during such a stall.
- Siblings of a flooded uplink node lost 30% of their queries for 2 s. A frozen window with retries once kept a collapse going for 3.6 s below the capacity.
- An automatic reload [keeps](../bugs/reload-keeps-removed-certificates.md) a cross-signed certificate that was removed on purpose, until SIGHUP.

Reproductions that these fixes have outdated: `unapproved_restore_is_written` needs an `export` approval for its list of recent reports, six scripts that use `--add` need `--accept-exposure`, and `concurrent_imports_share_files` expects a former file name.

## Before release 0.7.0

Three testers began on bc19d352, and others tried each group of fixes. The load average was 100 to 640, so no run says anything about the 200 ms.

| tester, a model | finds | what held |
|---|---|---|
| recorded histories | 1: a [second answer](../bugs/cold-restore-answers-again.md), which was wider than its known issue | 17 histories with 355,043 requests and 939 faults, among them membership changes, following backups and scoring services. All 59 second answers of 45 further power cuts had that cause. The 310 refusals above did not recur |
| clients and the manual | 3: late answers at the reload of a large revocation list, a regression in Python, and a wrong `CLEAR` in an example | the console's ten cases; 17 of 19 public inputs; 2,250 checks of revocation lists; every command of the changed pages except Maven's. The threat model got three corrections |
| the upgrade and the operator's tools | 2: a [lasting outage](../bugs/clocks-ahead-at-boot-refuse-later.md), which was a regression, and a [flag that the upgrade removed](../bugs/upgrade-suspends-reinstated-report.md); also gaps in the changelog | 61 upgrades with kills; 99,830 identifier values with unchanged forms; 9 replaced aggregators |
| fixes of the store | 1: a wrong time limit in the manual | 2,457 acknowledged writes under disk faults; 60 disputes across 33 kills |
| fixes of restores | 2, of which 1 was a regression that was worse than its bug | backups of 0.6.0 with 38 pairs of operations; five layouts of differing old copies |
| fixes of the lost-log check | 2: a further second answer, and a wider refusal after wrong clocks | restarts and the upgrade without a refusal; 12 kinds of restore |
| fixes of input and access | 4, all regressions | 2,940 checks of revocation lists; 360 generated files |
| second fixes, and tokens for exports | none, apart from two sentences of the manual | 27 sequences of suspensions through an upgrade; 54 new customers in `--changes-since` |

**What it showed.** A known issue hid a wider bug, because nobody had tried its trigger with three nodes. A lead that had only been read, the loss between handovers, was a real second answer.
Refusing whenever a backup of 0.6.0 is ambiguous was wrong: the common case then left retracted reports flagging, so the refusal was narrowed, and the rare overwrite is a known issue again.

**The upgrade of a running consortium.** The third tester's script upgraded the real executable of 0.6.0 to f322d12f by the changelog: after a plain stop, with lagging replicas and kills, and after a reboot with missing nodes.
It compares reports, suspensions, outcomes, tokens, audit entries and stored answers on every replica, and then restores the backups of 0.6.0. Seven of its 120,334 checks failed, all after those restores, and all on one report:
a backup of 0.6.0 [suspends a reinstated report again](../bugs/upgrade-suspends-reinstated-report.md), which the upgrade itself no longer does. That is a known issue.

Leads that nobody has explained:

- `stalled_log_reader_stops_nodes` once gave none of 15 verdicts at a load average of 550, and then held five times.
- Two runs with a slow leader at a load average of 630 failed 31 and 40 of 50 saves. Seven repetitions failed at most one.
- A scoring service took 35 s for 400,000 identifiers, against 24 s with 0.6.0, in one pair of runs. It gets more requests, since every instance is now asked.
- A refused `export --unverified` retries for 2 minutes before it names `http.recovery_token`.
- One run of power cuts gave 168 retries of answered IDs a 410. The three that were examined are the known case of `confirm-time`.
