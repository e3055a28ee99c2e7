# Hop trace

Follows one in 32 query IDs through all seven hops, and gives each millisecond an owner. It is a patch, because it logs query
timings and decodes every sent frame a second time.

```sh
git apply -3 journal/patches/hop-trace/trace.patch     # and later: git apply -R --index
cargo build --locked --profile fast -p nilhaven --bin nilhaven
NILHAVEN_TRACE_DIRECTORY=/tmp/trace scripts/measure_noise.py target/fast/nilhaven peak
journal/patches/hop-trace/analyse.py /tmp/trace        # needs zstd; one run per directory
```

On separate machines, set the variable for every node, and copy all logs below one directory. No clocks are compared, except in
`3 takeover` and to skip the warm-up (`--skip-s`). Pass `--jitter-ms 0` if the links have no injected jitter. A drift of the clocks
during the run shows as arrival wait. Logs are flushed every second. For 11 s at 17,000 queries/s, the largest was 132 kB at a member
node and 684 kB at an aggregator. `NILHAVEN_TRACE_PERIOD=64` samples fewer queries.

The *critical path* takes the t-th OPRF reply, the last reply to the batch that could add a member, and the t-th share.
A segment's name starts with its hop.

| segment | from, to |
|---|---|
| frame wait | the message is ready, its frame goes to the transport: frame interval, share slack, or a job's handover back to the step |
| link | the link's least delay, plus `--jitter-ms` |
| arrival wait | the rest, until the receiver's step decodes it: wake interval, wait for a core, pauses, and jitter above the mean |
| 1 tick | the gateway holds the query for its group |
| 4 batch wait | the submission is decoded, its batch is built |
| 4 wait before asking | the batch is built, the critical request leaves: send order, or the timeout of a hedge or cover |
| 5 scoring delay | injected by the workload |
| 5 wait for the cut-off | the last useful reply, the query closes without the missing members |
| 7 sync | the shares are computed, the sync thread has synced the vote |

The columns are means: of p45 to p55, of the slowest 1%, of all verdicts, of the incomplete ones, and of the queries whose shares came after
their refusal. The last three are over the nodes at which a segment ends, and count only queries that have the segment. Retried IDs are left out.
The last reply of a batch is selected for being slow, so its jitter and waits are above their means.

In a local cluster an aggregator applies both delays of a member's link. If it is paused, that shows in the arrival waits of both directions.
