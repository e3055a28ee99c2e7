# Scorers and the scoring service

This is the design of 0.2.0 (d6730d8), in which queries called the scorer. [replicated-levels.md](replicated-levels.md) replaces it.

Figures come from `cargo run --release -p nilhaven-scoring --example scoring_bench`, on a 32-core AMD
EPYC virtual machine at load average 120.

## Built-in scorers must not leak matches by timing

Computing a decay with `exp` only for matches makes a batch's time depend on its match count. The
thresholds are instead converted once into the unit of the stored feature (days, digits, a table of 128
category sums), and a miss scores a placeholder that is then multiplied by 0. Each scorer takes 2.8 to
3.2 ns per token, and the medians with no, half and all matches differ by at most 0.02 ns.

My first calibrations for local clusters repeated: two `amount` members gave identical levels on every
sample. A test now requires 40 distinct scorers, and neighbours that disagree on a third of the inputs.

## Injected stalls

A member's nodes are separate processes and must stall together without talking, also after a restart.
A renewal process would have to be replayed from time 0. So `CLOCK_MONOTONIC` is cut into periods, and
each period's stalls are drawn from the seed and the period number. One stall per period does not fit
when the fraction is high and the stall is long. Two stalls of lengths `x` and `low + high - x` always
fit, keep each length uniform, and make the stalled fraction exact. The gaps are more regular than
exponential ones would be.

## Timer rounding

Tokio rounds a deadline up to a millisecond, and then the `epoll_wait` timeout too, which adds about 1 ms
to a delay whose median is 3 ms. A `timerfd` per batch would be exact, but costs several system calls for
each of tens of thousands of batches a second, charged to the nodes. Sleeping 1 ms less leaves a mean error of +0.15 ms
with one batch at a time and +0.09 ms with four, which includes waiting for a core. Single delays still
err by up to 1 ms either way.

Wake pacing (wake-ups.md) can delay a response further. That is not compensated, since a real scorer's result would wait too.

## Built-in scorers need no task

A node scores and masks a batch in the call that receives it, and spawns a task only for a scoring service or to hold the finished
response for an injected delay. Benchmarks always inject one, so they show no gain beyond noise: the responder's own code took 0.07
cores before and 0.04 to 0.06 after, at 12,000 queries/s.

## What a member's model receives

| option | verdict |
|---|---|
| features only | a model could not use the member's own case data |
| identifiers or report IDs of each match | a disk read per match on the query path, with unbounded size for a mule with 10,000 reports |
| a route that tokenizes any identifier | a second, quota-charged use of the OPRF, for tokens that reports already have |
| tokens and features, with tokens listed in `GET /v1/reports` (kept) | constant size, and the service joins tokens to cases ahead of time |

A service's map lags behind new reports, so it might give 0 for an acknowledged one. The node raises that
to 1, which keeps the promise that a report shows within 5 s independent of the service.

## Hiding the service's timing

Calling the service only for matches is the obvious saving and a direct leak. Calling it always is not
enough either: the Python example replies to 1,000 items in 2.75 ms with no match and in 4.86 ms with all.
Results, errors included, are therefore released at a fixed time: 16.12 and 16.14 ms in those two cases,
for `response_time_ms = 15`. Every batch pays that time.

One channel remains. With 5,000 matching items the example was late in 12 calls of 100, and never with
5,000 misses. Lateness is visible as absence, and no node can hide it without inventing a level. The
manual tells operators to size `response_time_ms` for an all-match batch.
