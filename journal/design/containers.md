# Containers

## Where the attestation marker goes

The default directory is in `/dev/shm`, which each container has for itself. Recreating an aggregator's container while another
node was down left the committee without an attested majority, until an operator stepped in.

| Option | Result |
|---|---|
| The marker on the data volume, or on a second one | rejected on paper: a restore of the volumes within one boot restores the marker too, and a block snapshot keeps the inode |
| An `emptyDir` in memory | survives a container's restart, but not the pod's |
| The host's `/dev/shm` | needs no `chown`, but shows the pod other programs' shared memory |
| A directory of the host's `/run`, required by the image (chosen) | needs a `hostPath` |

Volumes move between hosts, which exposed a gap. A node runs on host A, then on B, where a snapshot is taken. It returns to A with that
snapshot restored. The disk is ahead of A's marker and has B's recovery epoch, so nothing showed that it lacks B's later votes. The data
directory now names the marker file that last followed it, in `attestation-1`, and any other marker loses its attestation. A snapshot from
before the move still names A's marker; the [rules for superseded markers](attestation.md#a-marker-can-be-true-and-still-superseded) cover that one.

## Bulk work under a CPU quota

The bulk pool had as many threads as the quota has cores. Niceness does not help, because the kernel throttles the whole group.

| Option | Result |
|---|---|
| Half as many threads | rejected on paper: no effect below 2 cores |
| Pause between jobs | rejected on paper: building a shard of a million entries takes over 200 ms, which is two periods |
| A child control group for the pool | the hierarchy is read-only in a container |
| A timer on each thread's CPU clock, whose signal handler sleeps (chosen) | works inside any job; queries read the index without a lock, so a paused scan blocks none |

A paused thread keeps its locks. At first it could also pause in the pool's own queue and in the driver's list of job outputs, which the
query thread locks, so it now pauses only in a job's computation. There, queries share only the pool of blinds with it, and stop waiting for that
after 0.2 ms. The allocator's rare internal locks remain, and a paused scan delays the store's writes to the index.

Measured with the real pool in a version 1 control group, on a busy machine, three runs of 5 s each. The pool ran synthetic jobs of 250 ms.
Another thread woke every 2 ms and used a quarter of the quota; the table has its lateness.

| Quota, cores | Pacing | Throttled periods, of 50 | 99th percentile, ms | Bulk work, cores |
|---|---|---|---|---|
| 0.5 | off | 50 to 51 | 59 to 61 | 0.37 |
| 0.5 | on | 0 to 1 | 1.0 to 1.8 | 0.20 |
| 1 | off | 49 to 50 | 27 | 0.73 |
| 1 | on | 0 to 1 | 0.4 to 2.8 | 0.34 to 0.39 |
| 2 | off | 26 to 41 | 11 to 15 | 1.4 |
| 2 | on | 0 | 3.6 to 5.0 | 0.70 |

The cost is half of the bulk throughput at that load. The shares of 70% and 10% were not tuned. The store's and the HTTP server's
threads are not paced, but count toward the 70%. Without a quota, no timer exists.
