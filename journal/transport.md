# Transport: cost per frame, injected delay and trust

## Problem

A query puts about 15 small frames on the wire, and the whole query has a budget of a few hundred microseconds of CPU.
At that size the kernel dominates, so the number of system calls per frame is the figure to minimize. The floor is one
`send`, one `recv` and one `epoll_wait` return per burst. The benchmarks also inject link delays here, seven times per
query, so an error of one millisecond per hop would be 3.5% of the 200 ms deadline.

All figures are from `cargo run --release -p nilhaven-transport --example measure_link`: sender and receiver on one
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
