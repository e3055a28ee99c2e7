# The cost of a member's step

## The problem

With the uplink node, a query still took about 600 us of CPU time at 40,000 queries/s, and 1,100 us at 12,000. The goals were 650 us at
the peak rate, and twice the highest rate of release 0.3.0, which needs about 440 us with the load generator. **The changes here reach
neither.** They save about 5% at the peak rate and 1 to 2% at 40,000/s.

Runs are `steady.toml` or `gateway.toml` for 5 to 8 s with 1 million identifiers, on an otherwise idle virtual machine with 32 Zen 3 cores
(`avx2-fma`) and Linux 6.18, **one run per figure**. Batches were 8 ms apart, and member steps 2 ms. No run had a violation. One binary
varies by about 3% between runs and 8% between machines, so small changes are judged by their symbols in `perf record -e cpu-clock`.

## Where the time goes

| us per query, from profiles | 12,000/s | 40,000/s |
|---|---|---|
| members' query threads | 413 | 244 |
| - `sendto` and `recvfrom` | 98 | 47 |
| - sleeping, `epoll_wait` and system call entry | 43 | 17 |
| - curve arithmetic | 41 | 37 |
| - Tokio | 28 | 11 |
| - the state machine | 28 | 16 |
| - transport, rustls and `ring` | 32 | 14 |
| - mimalloc and `memmove` | 32 | 23 |
| - hyper, the routes, JSON and normalization | 19 | 16 |
| - index, standby words, AES and BLAKE3 | 24 | 22 |
| aggregators' curve threads | 137 | 146 |
| aggregators' step threads | 159 | 64 |
| votes and the decision log | 61 | 38 |
| load generator | 45 | 35 |

Members' query threads wake 57,000 times a second at the lower rate, and 61,000 at the higher. The two columns then give **53 us per
wake-up and 163 us per query**. Only curve arithmetic and `sendto` exceed 8% of such a thread. Call stacks show no caller with more than a
tenth of the allocator's time.

The number of wake-ups is therefore the one large lever, and it is paid in latency:

| intervals | us at 12,000/s | p50, ms | complete | verdict fraction at 48,000/s |
|---|---|---|---|---|
| as above | 1,086, 1,028 | 133 | 0.995 | 0.71 |
| a timer does not end a paced sleep | 943 | 136 | 0.987 | not run |
| that, and every interval doubled | 764 | 153 | 0.942 | 0.97 |

## Attempts

| change | before | after | kept |
|---|---|---|---|
| advancing only the OPRF requests that are due; `Tokenizer::handle_timeout`, us | 4.6 at 50,000/s | 2.3 at 40,000/s | yes |
| asking the store for its readiness every 50 ms instead of every step; the store's symbols, us | 2.1 at 50,000/s | 1.0 at 40,000/s | yes |
| huge pages for code; members' us at 12,000/s | 636, 651, 643, 657, 608 | 598, 581, 643, 607, 606 | yes |
| the same at 40,000/s | 325, 327 | 320, 319 | |
| polling an HTTP connection's idle timer and shutdown signal only after their own wake-up | 1.5 us in those two | no lower total in the connection's symbols | no |
| `MIMALLOC_PURGE_DELAY=-1`; all nodes' us at 40,000/s | 596, 602 | 591 | no |

The first two, with the idle timer's change and the frame deadlines below, took members from 333 to 325 us at 40,000/s, and from 636 to 651 at 12,000/s: both within the noise.

**Huge pages.** `MADV_COLLAPSE` fails on this kernel ([build-settings.md](build-settings.md)), but ext4 has large folios. The first two
"after" figures at 12,000/s, and both at 40,000/s, are of a copy of the executable on a huge tmpfs or written in one call. The others are of the
fallback that was kept: evict the pages and read them again after `MADV_HUGEPAGE`, which mapped 24 MiB. The means differ by 5%, and two of five
pairs show nothing. Whether each "before" run really had small pages was not checked. Pages that another process maps cannot be evicted, so `bench`
and `cluster` do this before they start their nodes.

Not built in this pass, because the profile bounds the gain:

- **One event loop without Tokio.** All of Tokio on members' query threads is 2 to 3% of the total, and a loop of our own would keep part of it.
- **Fewer copies of a frame.** By call stacks, the transport's and rustls's `memmove` is about 2 us per query over all nodes. Two of a frame's
  allocations are inside rustls, and removing them means owning a TLS record layer ([transport.md](../design/transport.md)).
- **The load generator.** `sendto` is 16 of its 35 us, and no function of its own exceeds 1.
- **The curve kernel.** A server's product is about 19 us under load. By instruction count, a ladder and 5-bit windows both tie with the current code.

Profile-guided optimization was not measured again.

## Second pass: one poller, records in place, and a profile

The goal was half of the 53 and 163 us above. **It was missed: without profile-guided optimization, these changes save about 2% of a cluster's
CPU time.** That optimization saves a further 7%.

The machine had 32 Zen 5 cores, forced to `avx2-fma`, and Linux 7.3. Builds and simulations kept it at a load average of 40 to 120, and one executable
varied by 20% between runs. Each pair of figures is therefore from **two or three clusters that ran at the same time**: `steady.toml` for 6 s with 13 members,
200,000 identifiers and 9,000 queries/s, or 12,000 for the first row. The wait for a core was fixed at 250 us, so that the intervals could not absorb a gain.
A pair still varies by about 3%. Pairs in which the machine starved the clusters, so that most queries were refused, are left out. No run had a violation.

| change | all nodes' us per query, before and after | by symbols or counts | kept |
|---|---|---|---|
| one poller for all links, called by the step | 666, 695; 761, 755; with adaptive intervals 634, 627; 650, 645; 627, 662; 600, 626 | Tokio 18.4 to 14.4 us at members, 5.4 to 2.9 at aggregators; members' `epoll_wait` 1.97 to 1.62 per query | yes |
| records encrypted in place (3c65948) | 712, 683; 644, 655; 641, 651; 598, 583 | TLS 12.3 to 6.0 us at members, 7.2 to 3.6 at aggregators; `memmove` and mimalloc 4.7 less | no |
| the same with 40 members at 10,000/s | 1,171, 1,112; and 1,014, 1,082 with verdict fractions of 0.56 and 0.91 | TLS 26.2 to 11.8 and 12.2 to 5.8; in a second pair 24.5 to 13.0 and 9.3 to 5.1 | |
| a per-thread LIFO cache before mimalloc | 683, 674; 693, 671; 682, 667; 612, 612; 666, 663; 704, 713; 688, 684 | mimalloc 18.8 to 4.5 us at members, but the thread's total stayed at 285 | no |
| three small changes, not measured apart | 630, 610; 671, 672; 610, 605; 604, 572 | see below; other commits came between these two builds, so the totals are not theirs alone | yes |
| profile-guided optimization | 607, 569; 688, 633; 630, 574; 572, 540 | members 10% less, aggregators 4%, the load generator 10% | as a script |
| the same executables with IFMA, which the training did not run | 539, 506 | aggregators 226 and 224 | |

- **The poller** shows no gain in the totals. It removes a task, two queues and a copy from each frame. Readiness
  still comes from Tokio: each socket's waker adds its peer to one list. Tokio 1.55 polls the sockets after a park hook has woken a task, so the step's own
  yield was a second `epoll_wait`. The price: with several `worker_threads`, links no longer run beside the step.
- **The record layer** saves 1.5 to 2% by symbols, and 3% of an aggregator's step thread. The totals are too noisy to confirm that. It costs about 450 lines
  of security-relevant code: rustls yields its keys, and later key updates, only after a handshake through its unbuffered API. It was reverted: that is too much for such a gain.
- **The LIFO cache** confirms that the allocator's time is mostly the first touch of a block. The miss moves to the code that fills the block. For the
  same reason, single allocations were not removed from the HTTP path, the gateway or the responder.
- **The small changes.** Reading `schedstat` takes one system call instead of five, ten times a second. A message is serialized once instead of twice, and an identifier
  is copied in bulk. The last megabyte of code was outside the huge pages, and a member node touched 40 of its pages in 30 ms; the segment is now padded.
- **The profile** excludes the cryptography ([build-settings.md](build-settings.md)).

What remains, in us per query at 40,000/s with 40 members, from one profile before these changes, in which 71% of the queries got a verdict:

| | us | why it was left |
|---|---|---|
| members' query threads, kernel | 58 | For each query of the smaller cluster, they made 3.1 `send`, 3.2 `recv`, 1.6 `epoll_wait` and 1.3 sleep calls, and were switched out 1.8 times. Only fewer packets and steps lower that. |
| hyper, routes, JSON and normalization | 16 | No function exceeds 1.2. HTTP requests still have their own tasks, on the step's thread. |
| index, standby words, AES and BLAKE3 | 12 | The lookups of a batch already overlap their cache misses. |
| members' stores, publishing on both roles, status requests | 17 | Spread over six kinds of thread. |
| load generator | 31 | 18 are in the kernel. |
| Prometheus histograms | 0.9 | Buckets of our own would need their own exposition. |

## Refusing queries

A refusal took the state machine's lock twice, and so waited for the current step. An admitted query took it again. With several
`worker_threads`, all of them stood behind the step. Now:

- A query is queued for the next step, which asks the congestion controller.
- `AdmissionFilter` refuses what exceeds 1.125 times the controller's limit, from atomic copies and before normalization.
- The queue of the curve threads counts as standing delay. It was invisible to the controller.

Verdicts in time per second, with every query sent to one node. It kept up with 9,000/s on one CPU, 15,000 on two and 25,000 on eight; the limits
were not searched. With eight, the other 24 cores are overloaded too.

| CPUs and threads | offered | before | **after** | after, with HTTP on its own runtime | that, with steps at nice 8 |
|---|---|---|---|---|---|
| 1 | 18,000 | 3,124 | **5,220** | | |
| 1 | 48,000 | 631 | **988** | | |
| 2 | 30,000 | 4,821 | **7,989** | 298 | 10,743 |
| 2 | 80,000 | 206 | **2,966** | 0 | 124 |
| 8 | 70,000 | 5,620 | **13,568** | 16,625 | 15,598 |
| 8 | 200,000 | 1,912 | **9,685** | 0 | 0 |

The three changes were not measured apart. Between 0.4 and 10% of the offered queries were still answered late.

A separate runtime for HTTP was the wrong guess. It protects steps and links from the flood, and so hides the flood from the controller: requests
waited 2 to 3 s in their sockets while the standing delay looked healthy. In one runtime, the links wait in the same queue as the requests.

A refusal still costs an HTTP exchange. One CPU is nearly used up by 48,000 of them a second, which makes about 20 us each, against at most 110 for
a served query. Keeping 90% of a node's verdicts under eight times its capacity therefore needs spare cores, or a rate limit in front of it.

## Frames on a congested link

A link queued up to 48 MiB, and the kernel up to 4 MiB more, so a slow link delivered only frames whose queries had ended. Frames that hold only
query messages now have a deadline of `QUERY_LIFETIME`. A queue drops the expired ones once such frames exceed 64 KiB, so a link that is blocked
briefly loses nothing. Manifests, recovery pages and bulk evaluations never expire. `TCP_NOTSENT_LOWAT` limits the kernel's unsent bytes to 128 KiB.
The effect on a slow network was not measured.
