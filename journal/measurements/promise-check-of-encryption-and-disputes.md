# Checking the promises with encryption, disputes and the audit log

The independent tester, a model, took the promises from the manual, and ran two release builds: one from before 8f4aaab2 with pending work, and one from about 8a8459df.
The machine was shared, with load averages of 130 to 500 and of 18 to 120 on 32 cores, so the 200 ms were not judged.

## Promises

| promise | check |
|---|---|
| P1 to P7, and consistent verdicts | `tools/promise_check`, with seeds 7101 to 7108 and 7201 to 7207 |
| They hold while store frames go through a sibling, nodes miss three manifest versions, or storage keys rotate. | three further scenarios, outside the repository |
| They hold with ticks and slots. | `min_tick_rate = 0`, `min_rotation_rate = 0`, `batch_interval_ms = 20` and 300 query cases a second; no metric confirms that slots were in use |
| No file shows an identifier, a missing key destroys nothing, and old backups restore. | a second recorder, with 60,000 reports and 5,000 retractions |
| Every acknowledged write has an audit entry, and the chain is intact at every node. | the same |

## Results

| 6 members of 3 or 5 nodes | first build | second build |
|---|---|---|
| scenarios | 37 | 24 |
| query requests | 257,455 | 88,672 |
| sums checked | 731,064 | 252,314 |
| acknowledged reports; amendments; retractions | 185,531; 10,137; 8,863 | 24,602; 4,337; 3,811 |
| **violations of P2 to P7**, apart from the scan's false alarm below | **0** | **0** |
| P1: late during a client stall; late after a pause | 404; 447 | 11; 0 |
| scenarios with too many refusals | 1 | 0 |
| incomplete verdicts where all should be complete | 59 of 42,120 | 8 of 7,151 |

**The check fails on P1 and on consistency.** The refusals coincided with a stall of the shared disk, and a run with another seed had none. Of the 59 verdicts, 52 came with forced
slots at a load average above 200. Side by side, forced slots gave 5 of 11,930 and the defaults 2 of 11,964. Three further seeds gave 4 of 3,389 on the first build, and 4 of 3,275 on the second.

The second recorder found no lost write, revived retraction, wrong verdict, missing audit entry or plaintext on either build. It rotated the key twice with kills, used an empty and an old
disk, withheld the key, and restored onto empty disks. Damaged backups, and on the second build a differential one with the wrong base, were refused.

These worked on the first build: a migration from 0.5.0 that was killed seven times, a screening of 50,000 rows that was killed and resumed, formulas in its cells, expiring tokens through a restore,
the audit commands, the new identifier types through import, export, restore and query, and disputes with a stopped flagger and two stopped aggregators.
Not run: separate machines, power loss, `keys.command`, OpenID Connect and client certificates.

## Findings

1. **Upholding one dispute ends another's suspension.** With two disputes about one report: suspend A, suspend B, uphold A. The report is live again, although B is still suspended.
   Upholding B first leaves it suspended. Both builds do this.
2. **A member is omitted when it stops just after another's return.** In `stop_members` with seed 7203, member 1 stops 0.6 s after member 4 has started. Two or three verdicts within
   0.4 s had `complete: false`, in each of three runs. The cause was not investigated.
3. The scan of the disks required a node's own plaintext, so encryption failed every run. Since 7a242ff6 any plaintext fails. The scan can no longer see whether a retracted report is erased.
4. A suspension sets `expires_at` to 1 ms after `confirmed_at`, where the manual says "now". Its 409 for a future `confirmed_at` is undocumented. `audit list | head` prints "Broken pipe".
5. `check_connections` in the checker is quadratic, and had not finished 333,000 saves after 16 minutes. That history was checked with one exchange for each batch in that function.

## Replaced tests

| test | as strict as before? |
|---|---|
| missing links and recoveries, a05266c9 | Yes. Both ends now save and read, with 3 and 5 nodes. The doc comment of `kill_node` ended up on `start_with_links`. |
| `known_issue_noisy_machines_miss_their_target_at_the_peak` | The target is stricter. It drops the limit of 0.998, which another test applies to the same runs. |
| `check_near_aggregator_partition`, 70aed4f4 | No: at 60 ms it could assert nothing. Since 029be1d0 it bounds the losses at 5%, which is weaker than before, and [intended](../design/routing-by-outcome.md). |
| the other simulator tests | Yes. Two expected failures became ordinary tests. |
| bounds and edge values, c506cef9 | Yes, for the new limbs. `and` and `shl` drop `has_ignored_bits` without an assertion, so the proof would miss such a misuse. |
| `holders_with_unconfirmed_time`, eeb9fc2b | Stricter: it queries before each confirmation. |
| `first_start_with_clocks_ahead`, eeb9fc2b | As strict about wrong verdicts. It no longer requires a complete verdict while the clocks are wrong, as the fix intends. |
| remapped columns, 3bebf3a6 | Stricter: it imports, in three layouts, and also after a retraction. |
