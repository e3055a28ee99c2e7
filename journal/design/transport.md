# Transport: cost per frame, injected delay and trust

## Problem

A query puts about 15 small frames on the wire, and the whole query has a budget of a few hundred microseconds of CPU.
At that size the kernel dominates, so the number of system calls per frame is the figure to minimize. The floor is one
`send`, one `recv` and one `epoll_wait` return per burst. The benchmarks also inject link delays here, seven times per
query, so an error of one millisecond per hop would be 3.5% of the 200 ms deadline.

The next two sections have figures from the `measure_link` example of release 0.2.0: sender and receiver on one
thread over loopback, CPU time of both sides together. They are four runs on a 32-core virtual machine that other
builds kept at a load average near 30, which explains the spread.

## Data path

| case | CPU per frame |
|---|---|
| 200 B, one frame per write | 9.3 to 13.2 us |
| 200 B, ten frames per write | 1.1 to 1.6 us |
| 32 KiB, one frame per write | 21 to 33 us |

`strace -c` of one run, with 80,400 bursts: 80,408 `sendto` and `writev`, 80,408 `recvfrom`, and no call that failed
with `EAGAIN`. There are two `epoll_wait` per burst; in this one-thread loop the second is the scheduler's zero-timeout
poll between the sending and the receiving task.

- **Coalescing** is the one large gain, about 8 times at ten frames. `send` only queues the frame and wakes the
  connection's task, so all that one turn of the runtime produces for a peer becomes one TLS record and one system call.
  Writing inside `send` would save that wake, which involves no system call, and lose the coalescing.
- **rustls is driven directly** after the handshake. Its deframer reads at most 4 KiB at a time, so `tokio_rustls` on a
  bare socket needs at least nine `recv` calls for a 32 KiB frame. One 64 KiB read per wake goes into a buffer that all
  connections of a thread share. This follows from the library's source; the alternative was not built and timed.
- **`poll_read`, not `try_read`.** Only `poll_read` clears readiness after a short read. With `try_read` every wake
  would end with a second `recv` that returns `EAGAIN`.
- **The idle timeout counts checks, not time.** One task per endpoint increments a counter per connection each second,
  and a read resets it. There is no clock read or timer reset per frame, and a process that resumes from SIGSTOP does not
  drop peers whose data is waiting in its sockets.

## Injected delay

| timer | mean error of a 5 ms delay |
|---|---|
| `tokio::time::sleep` | +1.14 to +1.19 ms |
| due time rounded to the nearest 1 ms tick, fired by a `timerfd` | +0.19 to +0.34 ms, including delivery of the frame |

The first guess was that Tokio's timer adds half a millisecond, by rounding the deadline up. It adds twice that, because
the `epoll_wait` timeout is whole milliseconds from a point inside the current tick. The second rounding disappears on a
busy runtime, so no constant correction is right at all loads. The remaining error of the `timerfd` is not rounding: it
is the wake-up latency of a loaded machine and the loopback transfer.

One timer per endpoint serves all connections, with one `timerfd_settime` per tick that has work and no `read`. The
1 ms tick bounds wake-ups at 1,000 a second per process. It has a side effect on benchmarks: frames for one peer that
fall due in the same tick share a write, which undelayed traffic would not always do. Each endpoint's ticks have their
own phase, so the processes of a cluster do not wake together.

## Cost per packet with cold caches

At 60,000 queries/s the cluster sends about 150,000 link packets a second, so 1 us per packet is 0.7% of its CPU. A profile
of 0.2.0 charged this crate, Tokio, rustls and the allocator nearly as much as `send` and `recv`. The guess was that the
second task wake-up per frame and the per-link delay queues were much of that. It was wrong.

`measure_link` evicts the data caches, and then times one turn in which a node reads one frame from each link and sends
one. The table gives that time as a multiple of plain `recv` and `send` calls in the same process, without `epoll_wait`:
the median and range of five runs, with all variants running at once on a loaded build machine. A member has 3 links; an
aggregator has 30, and applies both injected delays. The first row is 41, 18, 63 and 36 us per link.

| variant | member, 300 B | aggregator, 300 B | member, 30 kB | aggregator, 30 kB |
|---|---|---|---|---|
| **a task and two queues per link** | 2.42 (2.09-2.82) | 1.76 (1.75-1.82) | 2.99 (2.55-3.28) | 2.69 (2.66-2.79) |
| one delay queue, whose task writes and delivers | 2.49 (2.09-2.86) | 1.73 (1.63-1.75) | 3.00 (2.51-3.22) | 2.67 (2.52-2.72) |
| that, and the caller writes | 2.85 (1.92-3.01) | 1.70 (1.67-1.75) | 2.84 (2.55-3.40) | 2.76 (2.61-2.85) |
| the third row with one copy fewer each way | 2.61 (2.18-2.74) | 1.72 (1.67-1.77) | 2.94 (2.40-3.24) | 2.70 (2.54-2.82) |
| the third row with ChaCha20 for AES-128-GCM | 2.66 (2.19-3.01) | 1.76 (1.68-1.81) | 4.15 (3.20-4.40) | 4.58 (4.05-4.69) |
| the third row with records encrypted in place | 2.19 (1.65-2.45) | 1.53 (1.44-1.54) | 2.32 (2.02-2.52) | 2.19 (2.18-2.32) |

Rows two to four are within the noise, and were not kept. The third is the commit "Write frames from the caller, and delay
them in one queue per endpoint". Three cluster runs each of rows one and three fell into a load average of 130, gave almost
no verdicts, and showed no difference in their profiles. A quiet machine might still resolve a small one.

Only the last row gains: 10 to 20%, or about 2 to 6 us per small packet. It was a prototype that took the traffic secrets
from rustls and called `ring` itself, without partial records, alerts or key updates. Finishing it means owning a TLS record
layer for an estimated 2 to 3% of the cluster's CPU, so it was dropped. rustls's unbuffered API was not built: by the source of
0.23.49 it still allocates and copies each record in both directions.

Plain sockets, with `epoll_wait`, in us per link and turn; three interleaved runs:

| | 3 links, 300 B | 30 links, 300 B | 30 links, 30 kB |
|---|---|---|---|
| `recv` and `send`, BBR | 8.9, 11.7, 14.4 | 7.3, 9.3, 10.2 | 11.4, 14.4, 15.3 |
| **the same with Reno** | 8.5, 10.6, 13.1 | 6.9, 9.0, 9.9 | 10.5, 14.0, 14.6 |
| sends in one io_uring submission | 9.7, 13.1, 16.4 | 7.1, 9.5, 10.5 | 11.1, 14.3, 15.4 |
| io_uring for receives too | 10.9, 13.7, 18.5 | 8.0, 10.2, 11.7 | 12.5, 16.0, 17.3 |

io_uring is slower: the cost is in TCP, not in entering the kernel. In the profile of 0.2.0 at 8,000 queries/s, `sendto` took
196 us per query, pure ACKs 1.8 and `timerfd_settime` 1.0, so those two were left alone. Only fewer packets and wake-ups
remain as a large gain.

Both were built later: one poller for each endpoint, which was kept, and a record layer on rustls's API for kernel TLS, which was not. [member-step-cost.md](../measurements/member-step-cost.md) has
their figures. The section on the data path above describes the earlier design.

## Congestion control

The expected problem was slow start after idle. The larger one was BBR, which is the default of some kernels. The figures
are the delivery times of frames over a TUN device with a 25 ms round trip, an MTU of 1,500 and no loss, one 35 s run each.
Every link also carries 300 B each 5 ms. The lower bound is 12.5 ms.

| traffic | BBR | CUBIC | Reno |
|---|---|---|---|
| 10 to 40 kB each 20 ms: p99 and maximum, ms | 48, **234** | 14, 17 | 14, 20 |
| 120 kB each 5 s: the first, and the worst of the next six | 68, 59 | 66, 14 | 64, 14 |
| 30 kB each 20 ms, starting after 20 s: median and maximum | 17, 31 | 13, 38 | 13, 38 |

The stall matches BBR's PROBE_RTT state: four packets in flight for 200 ms, every 10 s. A link therefore selects Reno where
the default is BBR. CUBIC would need a privilege there. Links with packet loss were not measured.

`tcp_slow_start_after_idle = 0` made no difference to CUBIC or Reno, and BBR's maximum stayed at 205 ms. The first large
burst on a connection still takes two extra round trips. No socket option avoids that; a route's `initcwnd` should.

## Partitions

Dropping frames would be simpler than holding them, but TCP never loses the middle of a stream, and the layers above
rely on that. A partitioned node stops reading, writing or both, and completes no handshake. It also keeps a closed
socket open until the partition heals, because a FIN would tell the peer at once what a real outage does not.

## Trust

- A stock verifier with all CAs in one root store would let any organization issue a certificate for another's node.
  The verifier reads the node from the certificate and validates against that organization's CAs only.
- Chains are validated at a fixed date and certificates do not expire, so a wrong wall clock can neither admit nor lock
  out a peer. Revocation is a CA change in the manifest; `set_trust` revalidates open connections. Session resumption is
  off because it skips the verifier.
- A TLS 1.3 client finishes its handshake before the server has checked the client's certificate. The acceptor therefore
  sends one version byte, and the dialer reports `Connected` only after it.
- The `ring` provider has no post-quantum key exchange, and rustls deprecates it for that reason. It builds without
  system tools, and the OPRF and the manifest's envelopes are elliptic-curve constructions too.

## Frame capture

Capture is in the transport because that is the one place through which every decrypted byte passes. It costs a `write`
per frame and puts plaintext reports on disk, so it is available only through `[injection]`.

## Certificate keys

Keys were first made with `rcgen::KeyPair::generate`, on the assumption that it gives P-256. It gives P-384, and a profile
of the plaintext peer showed over 20% of its time in handshakes. The curve is now named explicitly. The gain has not been
measured by itself.
