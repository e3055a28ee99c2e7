# Restarts of member nodes

## Problem

On separate machines, a node that loaded a large index was a slow gateway for seconds (scale-runs.md). On one machine, a run
of `faults.toml` lost 3,300 queries around its restarts of ten nodes (failure-detection.md).

The reproduction is `faults.toml` cut to its two member faults, in 11 s at 6,000 queries/s, on a shared 32-core virtual
machine. Beside it ran a system profile, and a probe that slept for 5 ms and called `fdatasync` in a loop.

## Causes

**Page faults, not the product's syncs.** For 0.5 to 0.8 s the ten new processes took 5 to 12 cores, and a third or more of
that was the kernel clearing pages. The host backs guest memory on first touch, so clearing one huge page takes 6 ms (32 s for
10 GB), and this kernel does not preempt it. Any thread that is queued on that core waits, whatever its priority. That would
explain why niceness did nothing on separate machines. The late queries belong to many members, mostly not the restarted ones.

**The harness.** It installed an old disk by deleting and copying directories, 172 MB in about 800 synced files, on the disk
that the aggregators use. In one run the probe's syncs then rose from 1 ms to a mean of 7 and a maximum of 33, and 530
queries were lost. That happened at the kill, and was no cost of the product. Since 6dc679c it only renames directories.

## Changes

| change | measured |
|---|---|
| The index loads on one thread per 4 million entries, and leaves one core free | 20 million entries on two cores: another thread's wake-ups were late by 0.3 to 0.4 ms at p99 instead of 4.6 (first load; a second load on memory that the host had already backed showed no delay either way). The load takes 3.9 to 5.3 s instead of 2.1 to 3.1 |
| A received index is loaded once; the receiver used to load it, drop it and load it again | with the row above, the CPU time of ten starts fell from 5.1 to 3.9 s (empty disks) and from 3.7 to 2.9 s (old disks) |
| Two buffered snapshot chunks instead of eight | not measured by itself |
| A node waits up to a second for its store before it listens | not measured by itself |

| queries lost in the second of the restart | empty disks | old disks |
|---|---|---|
| before, one run | 231 | 351 |
| the first two changes, two runs | about 140; 4 | about 145; 114 |
| all four, one run | 334 | 0 |

These runs differ more by the state of the host than by the code, so **the loss on one machine is not shown to be fixed**. In the
worst one the load generator itself lagged by 40 ms. What remains is mostly the allocator's huge pages: a node touches 26 MB with
them and 8 MB without (test-clusters.md). The runs on separate machines were not repeated.

A killed process frees its memory before it closes its sockets. That was left alone: a power loss closes nothing either, so
clients need their hedge in any case.

## The shared disk

A later comparison, at 12,000 queries/s on a machine with a quiet host, points to the disk after all. The restart of ten
nodes from empty disks lost 1,760 queries with the cluster's directory on the disk, and 3 with it on tmpfs, one run each.
Without admission control it lost 2,407, and without the allocator's huge pages 604 and 1,174, so neither is the cause.
A starting node creates two databases and installs a snapshot, with many syncs, on the device that all five acceptors wait for.
Which of those syncs matter was not traced. Aggregators in a real network share no disk with members.

## Starts starve the aggregators' step threads

In 0.4.0, `maintenance.toml` and `faults.toml` still lost 500 to 2,500 queries within 300 ms of each start of 10 or 15 member nodes, also on tmpfs.
A temporary probe logged every run of a query thread above 8 ms with its CPU time and its preemptions. An aggregator's step thread ran for 50 to 150 ms
without going idle, got 35 to 50% of its core, and was preempted 1,500 to 2,000 times a second. It needs 55% at this load.

A start takes 245 ms of CPU time, and 60% of that clears huge pages. While the new processes occupy the idle cores, the member threads that an aggregator
wakes start on the aggregator's own core.

Each row is one run of `maintenance.toml` cut to 14 s, with two starts of 15 nodes. Other builds kept the machine's load average between 35 and 150, so rows differ by
noise too. They ran in other scheduler autogroups, where `SCHED_IDLE` does not make them yield; the benchmark therefore got its own autogroup at nice -20.

| variant | queries lost around the two starts |
|---|---|
| unchanged | 1,590 and 1,202; 1,537 and 1,320 |
| `MIMALLOC_ALLOW_THP=0`, which halves the start's CPU time (before batches stopped waiting for slow members) | 2,005 and 227 |
| start-up, the store and publishing at nice 5, which needs no privilege | 2,092 and 1 |
| query threads at nice -5 | 495 and 322 |
| only the aggregators' step threads at nice -10 | 0 and 294 |
| **query threads at nice -10** | 0 and 0; 316 and 56; 64 and 2 |

One further run of the last variant collapsed from its first second (0.63), before any start. It was not explained, and did not repeat.
The first run of that variant was on the disk, and lost 3,200 queries at other times, while votes took up to 143 ms beside the builds. Later runs used tmpfs.

With four restarts of ten nodes from empty disks, nice -10 lost 207 queries at the starts, and 1,529 at one start in another run. With the aggregators' step threads at
nice -19 it lost 10. Both priorities were kept. They need `CAP_SYS_NICE` or `RLIMIT_NICE`, which the systemd units grant and the container manifests do not.
Aggregators that have machines of their own do not depend on them.
