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

Not built, because the profile bounds the gain:

- **One event loop without Tokio.** All of Tokio on members' query threads is 2 to 3% of the total, and a loop of our own would keep part of it.
- **Fewer copies of a frame.** By call stacks, the transport's and rustls's `memmove` is about 2 us per query over all nodes. Two of a frame's
  allocations are inside rustls, and removing them means owning a TLS record layer ([transport.md](transport.md)).
- **The load generator.** `sendto` is 16 of its 35 us, and no function of its own exceeds 1.
- **The curve kernel.** A server's product is about 19 us under load. By instruction count, a ladder and 5-bit windows both tie with the current code.

Profile-guided optimization was not measured again.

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
