# Costs that grow faster than the members

## Problem and roofline

With 400 idle members of one node, a member node took 14 to 15 millicores and an aggregator 340 to 400. One manifest change made the
aggregators send about 2 GB, although a few hundred bytes of the 1.26 MB file differ. The floor is those bytes once for each node.

Idle profiles are flat. Context switches and socket wake-ups lead in both roles, and P-256 has about 6% of an aggregator's samples.
The guess that signature checks dominate a relay was wrong at this size. Over half of an idle aggregator's time is on the query thread.

## Changes

All figures are from one pair of runs on 20 cores of a busy machine, old first. The query thread, which no change touches, fell by
22% on members and 33% on aggregators, so smaller differences are noise.

| change | measure, 400 members | before | after |
|---|---|---|---|
| Stop syncing each standby version at its holders | millicores of a member's disk thread | 2.45 | 1.01 |
| Send a manifest version as a delta against its predecessor | MB that the aggregators sent during a change | 2,284 in 11.7 s | 327 in 8.1 s |
| | the idle traffic in that time | 288 | 199 |
| | seconds until all nodes had it | 8.0 | 4.4 |
| | an aggregator's peak memory, MB | 499 | 142 |
| Assess maintenance in linear time while stops are safe | not measured: no member was absent | | |

**Syncs.** A holder's files cannot change an answer ([holder-disks.md](../design/holder-disks.md)). A version is still written before its receipt, so it
survives the end of any process. It is lost if all holders of a kind lose power before writeback while the owner is down; verdicts then
omit the owner and say so. Writing only after the owner falls silent would save the disk thread's wake-ups too, but lose the cover when
all processes are killed at once. The syncs of `openings.json` stay: that file reveals lost decision logs after a power failure.

Whether the syncs caused the losses in faults.toml is open. Without its events, for 5 s at a load average near 80, the old build had 71% verdicts
and the new one 48%, with a generator lag of 22 and 115 ms at p99.9. Two alternating pairs at 8,000 queries/s for 7 s gave 99.70% and 99.86% before, and 100% and 97.26% after
(complete: 94% and 83%; 93% and 77%). So no run shows a gain in verdicts, and losses remain without the syncs.

**Deltas.** Zstandard with the previous file as its prefix gives under 1,000 bytes for 100 members, and needs no code for each field, as a structural
difference would. The prefix omits the signatures, which may differ between nodes. The result is verified like any file. Every node still parses,
hashes and stores the whole version, so the consortium's CPU time stays quadratic.

**Advice.** A stop is safe without a recount if every query has over k live members, the member has two live holders of each kind, and no absent
member depends on it. A test compares that with the recount in 1,500 random states. While many members are uncovered, the cost is quadratic or more.

**Starts.** An aggregator caches decrypted seeds by ciphertext. For each further version, opening them takes 0.4 ms instead of 14 with 200 members, and 2.5 instead of
107 with 1,000. Parsing, verifying and encoding a version still take 6 and 31 ms. `assign_holders` is now linear (0.6 ms for 1,000 members), and an
installation verifies a version once instead of twice; neither gain was measured.

## Not done

- Renewing an unchanged version with a small message would show relays and holders the second of each report. Rejected on paper.
- Each disconnection makes a relay choose all owners' versions again.
- The load generator is unchanged. Under `perf`, `generator_cost` offered 100,000 queries/s over HTTP/2 at 43 µs each, with a lag of 4 ms at p99.9.
  Pure HTTP/1.1 collapsed at that rate, probably on the open-file limit, since both ends share one process. The profile is flat: no symbol has over 4%.
- An idle member node has 58 MB and 17 threads.
- A namespace with an MTU of 1,500 works on the test machine, but its kernel has no `netem`, so packet loss was not run.
