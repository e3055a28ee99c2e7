# The new query path on separate machines

**Question.** Loopback has one clock, and no limit on packets or bytes. Do a rotation of slots, link threads and backup coordinators also help when each node has its own monotonic clock, and each aggregator its own network?
A fixed coordinator won on one machine, and fell to 56% verdicts on separate ones.

**Layout.** Five aggregators of 8 cores, 120 member nodes on 30 machines of 4 cores, and a collector, with the sites and round trips of [scale-runs.md](scale-runs.md) and an MTU of 60,000.
Fewer member machines would be the limit at 50,000 queries/s. Each member's load runs on one of its machines. The workload is steady.toml with all members up and 1 million identifiers, for 8 s.
