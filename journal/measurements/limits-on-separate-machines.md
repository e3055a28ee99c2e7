# What limits the rate and the member count on separate machines

**Question.** On 32 cores, 125 or 405 processes compete for the CPU, so every thread looks slow. With a machine for each aggregator, which thread or link is the first limit
at 75,000 to 100,000 queries/s, and with 400 members? And do the groups, the rotation and the aggregator's threads move it?

**Layout.** That of [rotation-on-separate-machines.md](rotation-on-separate-machines.md). With 400 members, each has one node, and 13 or 14 share a machine with their load generators.

## Before the changes

Two clusters of EPYC machines. One run each, of 6 or 8 s. The first aggregator's machine lost 22 to 37% of its time to the host, and the others 3 to 20%. No run had a violation.

| build | 17,000/s: verdicts | 50,000/s | 400 members, 500/s; 2,000/s |
|---|---|---|---|
| 5d4d36f0, first cluster | .996 | .55 | .956; .32 |
| 0.5.0, second cluster | .81 | .52 | |
| 5d4d36f0 with three small commits | .77 | .36 | |
| that, with a timer that fires only after the sockets were polled | .61 | .35 | not run; .19 |

The aggregators' step threads were at 99% of a core, and their tunnel threads at 60 to 80%, while the members' machines were half idle. Three quarters of a step thread's time was user time, led by the decoding of covers.

**Two mistakes.** The first cluster had no run of 0.5.0, so I blamed the new step timer, which can restart a step without polling the sockets. A fix changed nothing, and was dropped. And all builds but the release had
`lto = "off"` with 64 codegen units, which leaves the AES rounds and `array::map` out of line. They overstate the CPU time, as did the patches' runs in the earlier entry. Compare release builds only.

## Ticks and slots

Release builds, on one cluster, in the order of the rows. The new build is 996cf19b with the ticks and the aggregator's threads, before they were merged. Runs take 6 s, and none had a violation.
A cell has the fractions of verdicts and of complete ones, and the CPU time per offered query in µs.

| build | stolen at the aggregators, % | 17,000/s | 50,000/s | 80,000/s |
|---|---|---|---|---|
| 0.5.0 | 2 to 11 | .9977, .99, 828 | .9923, .99, 443 | |
| neither ticks nor slots | 3 to 15 | .9989, .98, 986 | .9759, .85, 501 | |
| ticks | 1 to 13 | .9936, .87, 931 | .9746, .87, 457 | |
| slots | 1 to 8 | .9879, .92, 847 | .9938, .87, 415 | |
| slots | 1 to 9 | | .9613, .87, 405 | **.9823**, .68, 336 |
| 0.5.0 | 2 to 25 | | .9892, .90, 456 | .7888, .77, 322 |
| the defaults, which had ticks from 40,000/s and no slots | 4 to 20 | | .9757 and .9504, .83 and .77, 426 | .7170, .55, 306 |

Slots save 14 to 19% of the CPU time, and cost 13 ms at 17,000/s. Their one run at 80,000/s is far better than the others, but also had the least stolen time, and the simulator disagrees.
On that evidence slots were set to start at 55,000/s. No variant reached 99.9%, and neither did 0.5.0.

400 members got .9715 verdicts at 2,000/s, of which .62 were complete, and .83 at 6,000/s. The step threads were again at 99%.

## A failure

**Question.** With the spare OPRF server and routing by outcome, how many queries does an aggregator's power loss cost at 17,000/s, against 0.5.0? Is any answer wrong after its restart?

This cluster was quieter, with 1 to 9% stolen at the aggregators. One run each; the failure is a partition of the busiest aggregator, a power loss 2 s later, and a restart after 3 s more. No run had a violation.

| | 8a8459df | 0.5.0 |
|---|---|---|
| 17,000/s: verdicts, complete, CPU µs | .99998, .9996, 986 | .99993, .9992, 843 |
| 80,000/s, where 8a8459df had slots | .9932, .86, 345 | .9956, .99, 347 |
| 17,000/s with the failure, 20 s: lost queries | 3,376 | 493 |
| the same: the generators' lag at p99.9, ms | 58 | 11 |

**The gain of slots at 80,000/s was the stolen time.** On quiet hosts 0.5.0 holds that rate as well, with more complete verdicts. The simulator had said so, and with slots from 55,000/s it also failed its overload test. The threshold is 150,000/s again.

The failure's runs do not answer the question. The new build lost queries for 12 s, some of them before the fault, while its generators lagged too; 0.5.0 lost 474 of its 493 in the last second, long after the restart. Noise is likely but not shown,
and a regression is not excluded. Repeat it several times in alternation, without a run at 80,000/s before it.

## One machine, for comparison

32 EPYC cores without IFMA, `steady.toml` for 5 s, commit 8b204ae9, three rounds. The first had up to 2.5 stolen cores.

| variant | 38,000/s: verdicts | 46,000/s |
|---|---|---|
| slots | .46, .72, .992 | .57, .72, .68 |
| no slots | .78, .90, .984 | .68, .76, .74 |
| no slots, and ticks from 20,000/s (chosen) | .89, .990, .9999 | .73, .75, .88 |

In the same runs, `gateway.toml` got .9978, .9936 and .9987 at 45,000/s, and .76, .87 and .96 at 60,000/s.

docs/performance.md has the comparison with 0.5.0. At 38,000/s a member node takes 14% more CPU time than in that release, which no profile has explained yet. It sends a third more bytes for its covers, which is the first suspect.
