# A spare OPRF server, and a backup node for batches

The spare server is in the product. The backup node was a prototype that only compiled; commit 5d4d36f0 has it in `journal/patches/spare-requests.patch`.

## A spare OPRF server: the prototype

A gateway asks exactly t servers, so one late server costs a margin of at least 8 ms and a second round trip.

- A query's request keeps t + 1 servers on time, and finalizes the first t replies. That replaces the rule that a hedge asks two servers.
  Reports and imports get no spare, and so now hedge with one server.
- The spare is shed while the gateway has a congestion window, or the server is suspect or has a delay of 8 ms.
- An overdue evaluation is an early sign of a failed aggregator, which a spare would hide. `SurplusReplies` still reports it.
- The spare sees the same blinded elements as a hedge. Each server charges its own budget, so none pays more than the nearest do today.
  A member that exhausts those has less left at the fourth.

The simulator's `--example load`, seeds 0 to 7, scale 16, on the commit "Drop the applied patch of the member-scale changes".
Each cell is without / with the spare. **The baseline is the patch with its spare off, which also lacks the rule of two servers.** The unchanged code did not run.

| load | verdicts | worst seed | complete | p50, ms | bytes | cores |
|---|---|---|---|---|---|---|
| short-pauses | .99965 / .99988 | .99905 / .99905 | .9949 / .9965 | 121.9 / 121.8 | 10,221 / 10,569 | 3.3 / 3.4 |
| noisy | .99988 / 1 | .99953 / 1 | .9963 / .9971 | 124.0 / 123.5 | 8,137 / 8,611 | 4.9 / 5.5 |
| near-capacity | .99392 / .99900 | .99004 / .99769 | .9312 / .9730 | 137.6 / 134.9 | 8,211 / 8,570 | 11.5 / 14.1 |
| coordinator-isolated | .98998 / **.98713** | .97876 / .96948 | .9244 / .9594 | 140.5 / 137.4 | 8,452 / 8,767 | 5.1 / 5.6 |

The first two rows differ by a few simulated queries, which may be chance. An isolation lost more (262 against 204), and resubmissions on `noisy`
rose from 1.4 to 3.0%. Neither is explained.

| variant, on the same seeds | near-capacity: verdicts | cores | lost in an isolation |
|---|---|---|---|
| shed from 8 ms (chosen) | .99900 | 14.1 | 262 |
| from 4 ms | .99753 | 13.7 | 262 |
| never by delay | .99746 | 14.0 | 262 |
| without `SurplusReplies` | .99846 | 14.1 | 248 |

The limit has no monotonic effect, so expect about .998, not .999. **The delay hardly sheds anything:** at 45,000/s the spare still costs 23% more cores.
`SurplusReplies` shows no clear gain; delete it unless more seeds show one.

## A spare OPRF server: the product

Seeds 0 to 23, scale 16, against the unchanged code:

| variant | `noisy`: verdicts | complete | cores | isolation: lost | complete |
|---|---|---|---|---|---|
| no spare | .99994 | .9928 | 5.1 | 203 | .9390 |
| a spare, with `SurplusReplies` | .99994 | .9958 | 5.5 | 178 | .9542 |
| a spare (chosen) | .99994 | .9965 | 5.5 | 176 | .9487 |

The spare halves the incomplete verdicts for 8% more CPU time, and does not measurably change the losses. The prototype's worse isolation was chance.
`SurplusReplies` gained nothing and was deleted. A server that owes a reply to a finished request is suspect 50 ms after that is late, unless it replies to another.

The spare is shed while the congestion controller sees no spare capacity, and while the intervals have over half of their growth. The second signal comes before a queue does, so a
shared machine's highest rate does not pay for spares.

**A wrong guess.** The spare was blamed when `twice_the_capacity_is_refused_instead_of_queued` failed. The cause was the removal of the rule of two servers: it drains
the hedge budget without always asking a server, and hedges only harm an overload. Verdicts in the first second of 11,000 queries/s on four cores, 3 to 8 seeds:

| variant | without a spare | with |
|---|---|---|
| the unchanged code | 3,922 | |
| without the rule of two servers | 2,723 | 2,381 |
| with that rule again | 3,750 | 3,770 |
| and no hedge of an unsuspected server while a queue stands (chosen) | 4,230 | 4,190 |

## A member's nodes hedge among themselves

The earlier prototype relayed a batch to a sibling when its injected scoring delay exceeded 6 ms. A paused node relays nothing, so that covers only
the benchmark's stall. To save the round trip after a real pause, the sibling needs its own copy from the coordinator.

In the new prototype the coordinator sends that copy, optionally only to far members and while the median delay is short. The first node sends
`BatchAnswered` to its sibling with its reply. Without that, the sibling answers after 6 ms. By design this covers a paused, slow or killed node, and a cut
link towards it, but neither a lost reply nor a stall of the whole member. Two answers have fresh nonces, as with the coordinator's present hedge;
nobody has reviewed that argument.

It is off unless `XP2` gives the limit of the median delay in µs. `XP3`, less 50,000, is the least excess in µs over the median response time.
It lacks a message of its own for the copy, a charge to the hedge budget, notice to the chosen sibling instead of the first, and an answer after a decline.
Compare it with simply asking two nodes of far members (hedge-budget.md).

## Not started

The curve's cost, large live requests, the responder's cost, and routing by outcome. From reading only: blinds are already computed 64 at a time, and
servers already merge members' requests. A live request of over 64 elements counts as bulk in `Evaluate::is_bulk`, the jobs, the expiry of messages
and the quotas, so larger groups need an explicit class on the wire. Until then a group splits into requests of 63 identifiers.

## Spares in a long overload

`an_overload_with_three_immediate_retries_leaves_most_verdicts` failed with the spare. Thousands of verdicts in the last second, the mean of 6 seeds, with an opening margin of up to 40 ms:
59 as merged, 51 with hedges during a queue, 58 with the former hedge budget, 61 without routing by outcome, and **67 without the spare**.

The first guess was that the shedding leaked. On 16 new seeds, with a standard error of about 3.5:

| no spare | verdicts |
|---|---|
| for 10 s after a window | 58.3 |
| and after any lack of spare capacity | 59.0 |
| after a window, or a server's delay of 16 or 10 ms | 57.8, 55.3 |
| at all | 62.8 |

No hold-down gains anything, so the spares that matter are probably those of the first moments. Asking none for a node's first 0.5 s, with the hold-down, passed this test. But it took 45,000 queries/s
from .9983 verdicts (16 seeds) to .9916 (18 others), where spares help. None of these variants was kept: **in this overload the spare still costs about 7% of the verdicts.**

The test's four seeds had a standard error of 7. It now has 16 seeds and the same limit, **and fails:** 52.3 against 56.1, with or without a hold-down after a window. The code before the spare did not run on those seeds.
On real processes, a log showed no spare from the first second of a saturated machine on. The highest rate was not compared with and without it.
With the spare switched off altogether, this test passes on its 16 seeds, and `a_high_load_does_not_congest_the_network` fails instead (.99347 verdicts, recall .9880). The spare was kept.

**The test has its four seeds again,** since a failing test's seeds must not change. With them it kept 89.3% of the best rate. Asking no spare during a rotation gave 86.6%. It passes once slots start at 150,000/s instead of 55,000/s, which
[separate machines](../measurements/limits-on-separate-machines.md#a-failure) supported too. Four seeds are weak evidence, so the spare's cost in an overload may remain.

The test is noisy because its last second is the end of a recovery: on three other seeds there was almost no verdict in the first 0.8 s, and the rate was still rising after 3 s. Asking no spare during a surge gained nothing
(20,100 against 20,900 verdicts a second at scale 8, six seeds). An expected-failure test now asks for 90% in each run.

## Short queues

**This is not in the product.** [spare-and-margin.patch](../patches/spare-and-margin.patch) has it, together with a [longer margin](opening-margin.md#after-a-pause).

On `noisy`, a fifth of the requests had no spare at the peak rate. A standing delay of 12.5 ms is rare there, but each one ended the spare for a second. Those requests were
[a seventh of a failure's losses](../measurements/losses-by-stage.md). Scale 8, seeds from 100 on:

| the spare ends | shed at 17,000/s | at 45,000/s | verdicts at 45,000/s | cores | verdicts at 60,000/s |
|---|---|---|---|---|---|
| at a delay of 12.5 ms | 19% | 78% | .9955 | 15.8 | .9604 |
| only with a window | | | .9941 | 18.7 | |
| once that delay has lasted 150 ms | | | .9890 | 17.0 | |
| at a mean of 12.5 ms over 300 ms | 0.4% | 50% | .9979 | 17.5 | .9595 |

The mean alone was too slow for an overload of 10%, and spares at a cold start of 45,000/s caused windows. So in the patch one delay of 20 ms still ends the spare, and one of 12.5 ms during a surge.
These variants kept the hedges of late servers too, which made two responses late at the start of an overload. The patch keeps only the spare.

With the patch, `noisy` passes a limit of .9999. But two other tests miss narrowly: short pauses with .99891 against .999, and the overload with retries with 89.8% against 90%. Its new unit test fails too, in its
second half: an overload of 10% has not ended the spare after 300 ms. Trying variants until those seeds pass would have shown nothing, and there was no time for enough other seeds.
