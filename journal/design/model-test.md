# A model test of the store

**Problem.** Most lost writes and wrong answers of 0.6.0 lay where two features meet, such as a purge and an amendment, or a suspension and a restore. Each feature had tests, and none combined them.

| level | finding |
|---|---|
| the state machine | Not built. It would be fast, but has no witness, no backup files and no restore. |
| a group of stores in one process | Not built. Backups and restores are behind the HTTP API, and no earlier release could run it. |
| **real processes** | Chosen. A write waits about a second for its witness, so writes that commute are sent together, and a run has about 70 of them. |

A model that wrote none of the fixes wrote the rules from the manual. Runs are short, so they draw kinds without replacement: each has every kind, and the seed decides the order and the arguments.

Old disks lack exactly one write. With two, the witness of either makes the store behind, and hides that the other has none.

## On release 0.6.0

`MODEL_EXECUTABLE` was the executable of 974f3208. A run ends at its first difference, so `MODEL_KINDS` selected each cause. Each failed with each of the seeds 1 to 3, within 20 s.

| cause | `MODEL_KINDS` | first difference |
|---|---|---|
| a deletion does not check its precondition | `RacePurge` | A report is retracted although its renewal got 200. |
| a suspension is an expiry | `ReceiveDispute,Suspend` | The report has a new `expires_at` and revision. With seed 3, the incoming disputes differ first. |
| a restore lacks data | `Save,BackUpFull,RestoreFull` | The audit entries are missing after an exit status of 0. |
| a kind of write has no witness | `OpenDispute,AcceptOldDisks` | The store is current, and lacks an acknowledged dispute. |

## On the fixed code

It found three bugs: [an empty purge](../bugs/empty-purge-has-no-witness.md), [a follower after a loss](../bugs/follower-ends-after-loss.md) and [a restored decision](../bugs/restored-retraction-is-unknown.md).
The last two needed runs of 40 rounds or more. One difference was an unclear sentence: a dispute no longer lists a suspended report once that is retracted, or amended to other identifiers.

## What it allows or omits

- A pruned audit entry may or may not return with a restore. A lost dispute may arrive again at any time, as undecided.
- `duplicate` is accepted for a write that has an effect, since an attempt before a 503 may have had it. The comparison of the reads still checks the effect.
- Levels and tokens are waited for, so the limits of 5 s and 3 s are left to the promise check.
- Two histories never have different contents under one ID and revision. No write runs during a full or differential backup or a restore. Approvals are listed, but not required.
- The store has at most a few hundred reports, so no decision or backup has a second batch.
