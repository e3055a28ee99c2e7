# Admission refused a member's queries for as long as its traffic lasted

**Found** by a design review, a model, on release 0.7.0. `workloads/stragglers.toml` and `workloads/slow-by-design.toml` each refused 82 to 83% of all queries as `overloaded`
on idle machines, which was about 98% of the largest member's. Both need verdicts that take about 180 ms without any queue.

**Causes.** Three loops took an effect of admission, or a latency that it cannot change, as a sign of a queue.

| loop | trigger | what kept it |
|---|---|---|
| a latch | a second of timeouts while the rate rose, as in a pause of the aggregators | Slow verdicts alone then shrank the window to 4, and each refusal postponed the window's end. |
| the margin of a surge | a step in the rate on long links | Queries ended 19 ms early, so they timed out, and the rate never became the usual one. |
| the margin of timeouts | any outage on long links, at a constant rate | Timeouts ended queries up to 25 ms early, which made the next ones time out. This one refused nothing, and lost every query. |

Forwarding has no such loop: a forwarding node's window needs its uplink node's refusals, and ends with them. Lost background queries hold their own rate at 100 identifiers/s, but that causes no loss.

**Fix.** A reply margin needs a measured queue, or the first 0.6 s of a surge on links that leave 50 ms. A window that timeouts have started ends if verdicts stay slow for 0.6 s without a measured delay.
Any window ends with an outage of over a second.

| attempt, in the simulator | result |
|---|---|
| only the rule for slow verdicts | `stragglers` still had refusals 3 s after the pause: some verdicts are timely, and the window grows by 2% an update. |
| timeouts before the tokens do not count | No change. A failed OPRF request gives a delay sample, so an outage looks like a queue. |
| no margin for timeouts at all | `overload-retries` kept 44,000 verdicts/s instead of 74,000, and 0.17% were late instead of 0.03%. |
| margins only within 0.2 s of a measured delay | 0.07 to 0.09% late: a surge's first replies are late before a delay shows, and forwarding nodes measure none. |
| a second without a verdict is an outage | 62,000/s. An overload's first second has no verdict either, but it has tokens. |
| **a second without tokens or verdicts** | The overloads run nearly as before, and refusals end 0.2 s after the pause. |

Those overload figures are from the test's own four seeds, on which a difference under a tenth is noise.

**Tests.** `slow_verdicts_do_not_prolong_the_refusals_of_an_outage_during_a_rise`, `a_step_on_long_links_causes_no_timeout_and_no_refusal`, `slow_verdicts_return_after_an_outage`,
and `tests/admission.rs` in the simulator.
`siblings_do_not_bypass_the_admission_window_in_an_overload_that_they_share` sampled 10 ms of a cycle of 200 ms, whose phase the margin sets. It now needs the same fraction of refusals over a whole cycle.
