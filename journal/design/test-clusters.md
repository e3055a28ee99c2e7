# Launching hundreds of node processes

## Problem

Tests, the demo and the benchmarks all start real clusters, often several at once on one machine. The launcher must
start them quickly, give each its own ports, and leave no process behind however it ends.

## Ports

Binding port 0 does not work: aggregator addresses are in the signed manifest before any node starts, and a killed node
must get its port back. Any port in the ephemeral range can be taken meanwhile by an outgoing connection, of which a
default cluster has over a thousand. So ranges lie below 32768. Launchers exclude each other with one abstract Unix
socket per block of 32 ports. Unlike lock files, these need no shared directory and no clean-up, and have the same scope
as the ports, the network namespace.

## Nodes end with the launcher

`PR_SET_PDEATHSIG` also covers a launcher that gets SIGKILL. Two details shaped the code:

- The signal fires when the *thread* that spawned the child exits, and benchmarks restart nodes from short-lived threads.
  One permanent thread therefore does all spawning.
- Setting it in `pre_exec` makes the standard library use `fork` instead of `posix_spawn`. The launcher is also the load
  generator, so the node sets the signal itself, and then checks that its parent is still the launcher.

## Measurements

Release build, on a 32-core virtual machine shared with other builds, so the times are upper bounds.

| step | time |
|---|---|
| `cluster prepare`, 40 members of 5 nodes | 1.9 s (one run) |
| `cluster prepare`, 200 members of 3 nodes | 3.8 s (one run) |
| `cluster up` until 205 nodes are ready | 4.0 to 15.7 s (six runs, load average 100 to 300) |

## Transparent huge pages in the allocator

An idle default cluster has 5.3 GB of anonymous memory, and 1.7 GB with `MIMALLOC_ALLOW_THP=0` (three alternating pairs,
equal to within 0.02 GB). The first pair also suggested a start four times faster, 15.7 s against 4.0 s. The next two
pairs did not confirm it: 4.5 against 6.7 s, and 11.5 against 13.7 s.

Huge pages stay on. The option disables them for the whole process with `prctl`, including the index's own mappings,
which rely on them, and its effect on CPU per query has not been measured.
