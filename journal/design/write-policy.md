# One table for what each write needs

**Problem.** A write's durability depended on which of five commit functions its caller chose, and on three matches with a wildcard. Independent testers, all models, found one omission for each newer
kind of write: own disputes and approvals had no witness, write copies had no audit entries, and a following backup saw no ballots.

**Decision.** `Operation::get_policy` has no wildcard, and returns the durability, the content of a write copy and the changed rows. `commit_write` is the only caller of the write gate.
A write that needs the gate for another reason adds `Operation::Barrier`. The history that a write requires stays an argument, because the same save is an ordinary write or part of a restore.

| option | finding |
|---|---|
| a witness for every audit entry | Rejected after [an attempt](#the-attempt-for-reads). Each read and each page of an export waits for the gate. |
| three copies for every audit entry | Rejected: the manual promises reads while one of three nodes is down. |
| a write's copy takes the audit entries before it from the log | Rejected: a new leader does not know which of them have copies. |
| **three copies for the entry of a write, and a majority for that of a read** | Chosen. The write follows its entry in the log, so its witness covers both. |

The entry of a revocation or an approval needs only a majority. With three copies, one stalled node would have kept a revocation from taking effect.

**What stays.** A read's entry is lost if a node is down and both other disks are lost, or if all disks return to a copy from before that second.

**Cost.** Opening a dispute, freezing a ballot, changing an approval and pruning the audit log each take up to a second longer, and get 503 without the aggregators. A write waits for its third node twice.
Neither was measured. The store's wire format is 6. New operations are appended, so stored logs and write copies decode as before.

## The attempt for reads

A later build gave the entry of a read the policy of a save. A member of three nodes had 5,000 reports. One run of each, in a debug build on a busy machine:

| | a majority | the policy of a save |
|---|---|---|
| a read of one report, median of 20 | 11 ms | 127 ms |
| a listing of all reports | 0.12 s | 0.77 s |
| three reads with one node down | 200 | 503 after 3 s |

The wait was shorter than the second that I had assumed. But the last row breaks the promise of reads with one of three nodes down, and no rule can keep both: two running nodes cannot make three copies.
Waiting only while every node and the aggregators respond was not built. It has the same latency, and leaves the loss with a node down, which is the only case that lasts longer than one round of the gate.
`known_issue_old_disks_lack_the_entry_of_a_read_and_are_not_behind` is expected to fail.
