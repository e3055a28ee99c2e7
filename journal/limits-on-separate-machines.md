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
