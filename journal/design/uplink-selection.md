# Moving work away from a slow member node

## Problem

On separate machines the largest member had up to 79% of all losses, each time with one of its three machines about 60% stolen. Siblings compared only their
least round trips, which pauses do not change. They left an uplink node only after 30 ms of silence, so a node with many short pauses kept the role, or lost and regained it.
A slow node that was no uplink node served its own queries above 1,000 a second.

## The measure

| option | result |
|---|---|
| the kernel's steal counter | Not built. A guest need not see it, and it misses a stopped or throttled process. |
| the mean round trip of pings | Not built. Ten correlated samples a second give a standard error of about 2 ms, by calculation, for a difference of under 4. |
| **the mean lateness of a timer every 25 ms** | Chosen. A loss of 55% in pauses of 2 to 20 ms gives 3.7 ms, and one of 15% gives 1. It needs no packet, and an idle node uses its ping timer. |

A query's time through a node is two round trips to a quorum, the link to that node, and 12 times that wait. A node is slow if this exceeds another's by a quarter of the
spare time, and by the other's wait once more. It then ranks last for 10 s. The uplink node is the lowest one that is not held down, or else the one that was slow longest ago.

**A wrong guess.** The first version compared the newest statuses. When an overload began at all nodes, the first to report it looked slow beside its siblings' statuses from before.
Roles moved everywhere, and twice the capacity of four simulated cores left 1,702 to 3,614 verdicts in four seeds, against 3,903 to 4,413. A wait now counts only against a status that is at least as new: 3,906 to 4,395.

**A second one.** A long pause first gave up to four samples of 50 ms. At 70,000 queries/s on real processes, single stalls and the uplink node's own load then marked nodes as slow 198 times in one run, and
half of the forwarded queries left node 0. That run gave 46,900 verdicts/s, and one without any marks 52,700. A pause now gives one sample of at most 25 ms, and no work moves to a node whose
cores are saturated. That left 21 marks. Its rate, 39,800, shows nothing either way: the build had other changes, and such runs vary as much.

## The deadline of a forwarded query

The uplink node gave a query the whole deadline from when it read it. Its own pause therefore moved the cut-off past the forwarder's deadline, and the forwarder
refused 10 ms early on contended cores. With pausing aggregators, forwarders timed out on 1,497 queries in one run, while the serving nodes lost only 1,014 of all queries.
Statuses now give each node its siblings' clocks, and a query carries its deadline. Two special margins went.

The silence after which a sibling takes its queries back now grows with the measured wait of either node, from 30 to 60 ms, and no longer with the contention.
