# The hop trace, variants, and one command for each machine

## Problem

Every table of [where the time goes](../measurements/where-the-time-goes.md) needed a patched build, a log file from each node, a script on each machine for `/proc`, and a Python analysis.
At 200 members it could not say why 3.5% of the queries timed out: it followed one query in 32, and a lost query's path ended in a missing event. Runs on separate machines also differed more than the designs that they compared:
one build gave .94 to .97 verdicts in four periods of one run, and .88 to .92 in other runs.

## The prototype

`journal/patches/hop-trace` at dc0b0a77. It decoded every sent frame a second time, logged every batch at every member, hid a sampling flag in an OPRF request's deadline, and wrote a compressed file each second.
It took the least difference of two clocks over a whole run, and once reported links that were shorter than the configured ones, probably after a clock's correction.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| where the recorder lives | one for the process, with a clock from the driver | one in each state machine: the codec, the outbox of a job and the sync thread have no access to it |
| what is sampled | queries, batches and OPRF requests, each by a hash of its own ID | a flag on the wire: it would tell responders which batch has a traced query. Every batch with a sampled query: at 70 queries a batch, that is nearly all, an estimated 280,000 events a second at 200 members |
| lost queries | gateways record each query without a verdict in 180 ms, and coordinators three small events for every query | only queries at risk: a coordinator cannot know that a prompt proposal will be lost, and no event would then also mean that the submission never came |
| when a message is sent | when the outbox closes its frame | decoding the frame again: a batch goes to 200 members |
| clocks | monotonic ones, with an offset for each pair of machines from the fastest messages of about 6 s | wall clocks, or one offset for the run: at 200 ppm a minute drifts by 12 ms |
| fetching | the node schedules its recording, and is asked after the run | streaming: an aggregator's network is the scarce resource |
| saving | a file beside the history, which only the same release reads | in the history file: every change to an event would need a migration |
| a machine's counters | one or two of its nodes read `/proc` | the shard: aggregators' machines have none if the nodes were started separately |

The price of sampling batches by themselves is that the parts of hops 1, 2, 4 and 5 have one query in 64. With a period of 16, the first default, a run of 20,000 queries had no sample for them among its slowest 1%.

The hooks are at the level of messages where possible, so a new kind of message is counted without a change. The collection has two calls: one for an answer, and one for queries that leave a batch.

## Variants

The collector sends each period's variant to every node, and again every 2 s for nodes that have restarted. So nodes need no schedule and no common clock.
A switch is a global that one line reads, since an experiment is deleted afterwards. A misspelled switch would compare a build with itself, so nodes report which ones they have read.
Only `[tuning]` keys that no state depends on can change. A variant inherits its predecessor's estimators and windows, so a design whose state lasts over a second needs a longer `variant_settle_s`.

## Separate machines

- **A member that is never started makes every verdict incomplete,** because its holders have no tables. A member that is down for the whole run must start, be covered and stop. So the shard can own its machine's nodes, and reuses the local fault driver.
- The collector greeted the shards one after another, with 16 pings each. At 40 ms that is over 2 minutes for 200 shards. It now greets them together, and measures the clocks after the nodes are ready.
- With shards that own their nodes, no disk is replaced unseen, so decisions are fetched after the run and not during it.
- `bench prepare` takes 0.9 s for national.toml, and its directory compresses to 1.8 MB.

## What failed

The first version asked for a recording three times within 3 s of its end. On a saturated machine, the nodes that read `/proc` on a thread of low priority took longer, and their traces were missing.
The route now tells a recording in progress from none.

The first run on 141 machines showed two more faults. The sum of all interfaces gave 66,000 packets a second at an aggregator whose busiest interface sent about 19,000, because a tunnel has several.
And a successor that takes a query over gets no submission, so its steps had no cut-off, and some of its losses were listed under a wrong step. They now have rows of their own.

## Cost

| on one core, best of 200 rounds | off | on |
|---|---|---|
| an event, with its clock reading | 2.5 ns | 61 ns |
| counting a message | 2.5 ns | 32 ns |

An event takes about 15 bytes. In that run, national.toml for 40 s, the nodes received 591,000 messages a second, and its trace file had 132 MB (it may have been that of a shorter run). That gives about 220,000 events a second,
and so an estimated 1.5 µs of a query's 3,085 µs. The estimate leaves out cache misses, which would have to make each hook 20 times slower to reach 1%.

Alternating the trace every few seconds in one local run, with 20 members at 6,000 queries/s, showed nothing: other work kept over 250 threads runnable on the 32 cores, and the members' 2.3 to 3.7 cores without the trace enclose the 2.4 to 2.8 with it, until the run collapsed.
