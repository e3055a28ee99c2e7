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
On that evidence slots start at 55,000/s. No variant reached 99.9%, and neither did 0.5.0.

400 members got .9715 verdicts at 2,000/s, of which .62 were complete, and .83 at 6,000/s. The step threads were again at 99%.

## A failure

**Question.** With the spare OPRF server and routing by outcome, how many queries does an aggregator's power loss cost at 17,000/s, against 0.5.0? Is any answer wrong after its restart?
