# What an aggregator's failure loses, by stage

The target is under 15 lost queries at 17,000/s. All figures are simulated, with the busiest coordinator isolated, and with seeds from 100 on.

## The machines decide

| machines | seeds | lost |
|---|---|---|
| dedicated cores (`isolated-in-quiet-region`) | 6 | 29 |
| the same on the sites of `coordinator-isolated` | 24 | 12 |
| the same as the first row, but a random aggregator pauses | 30 | 5 |
| `coordinator-isolated` without stolen time: machines of unequal speed, and random pauses | 24, in two similar variants | 54, 19 |
| `coordinator-isolated`: 4% of each core's and interface's time is stolen too | 24 | 162 |

Rows 1, 2 and 4 ran with a longer-lived spare OPRF server. The product, on six new seeds, loses 40 in the first row and 220 in the last, and 45 if that coordinator is killed instead.
A few seeds cause most of each mean. **The standard error of the last row is about 20,** and 24 seeds take three minutes of CPU time.

## Stages

| at the failure, the query was | its median age, ms | lost of the 162 |
|---|---|---|
| in its OPRF without a spare server, and then at another coordinator | 14 | 24 |
| in its OPRF or on its way to the failed coordinator | 41 | 2 |
| submitted, but not yet handed off | 53 | 17 |
| being scored | 92 | 84 |
| proposed, with the accept on its way | 102 | 35 |

A successor prepares 27 ms after the failure, proposes about 43 ms later, and the opening takes about 40. So it saves no query that is older than about 85 ms, while accepts arrive at 100 to 150.

## Attempts

Each cell is one run of 24 seeds. "Spare" means that no queue short of a window sheds the spare OPRF server.

| change | lost | side effect |
|---|---|---|
| none | 162 | |
| spare | 125 | the first stage falls to 1 |
| [spare, but shed by the mean delay](../design/spare-requests.md#short-queues) | 168 | the first stage falls to 2 |
| a takeover's cut-off 12 ms earlier | 187 | |
| that, and a takeover after a silence of 12 ms | 181 | three times the takeovers, 15% more bytes |
| that, and suspicion after at most 14 ms instead | 214 | twice the rejected accepts |
| detours of 8 ms more, to spread the queries | 150 | the busiest share falls only from .39 to .36; 7% more frames |
| spare, and frames to aggregators leave before those to members | 141 | |
| spare, and fallback values (two variants) | 177, 132 | |

**No total differs from the first by more than chance.** Only the first stage's gain is clear, and none of these changes is in the product.

**Fallback values** were the main hope. Once k members counted, the coordinator sent the sums so far to each query's successor, which proposed them at the cut-off under its own ballot. That needs no new safety argument,
since any value may be proposed if phase 1 finds none. But on noisy machines the successor's prepare takes 40 ms, as long as a second scoring. Where little is lost anyway they helped: 54 became 34 without stolen
time, and 12 became 2 on dedicated cores. Across the United States 199 became 193. They cost a message, about 200 lines, a second sum of most batches, and final verdicts over little more than k members. They were dropped.

To go further, both the scoring and the prepare must go, as in the [backup coordinator](../design/backup-coordinator.md). That was not tried again.
