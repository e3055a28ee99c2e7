# The HTTP layer of a query

## Problem

A query has a budget of about 400 us of CPU across all nodes, and passes through one HTTP server. At
48,000 queries/s over 120 nodes, a node gets one request every 2.5 ms, so requests seldom share a system
call. The lower bound is one read and one write on a TCP socket.

## Design

hyper is used directly, with a `match` on method and path. There are about 15 routes, and the two things
that a framework would add, extractors and middleware, would all have needed replacing to produce problem
documents. A framework was not built or measured.

## Measurements

`cargo run --release -p nilhaven-http --example request_cost`: the server thread's CPU time per request
with two identifiers (a device and an IBAN), no TLS, the system allocator and a backend that answers at
once. Three runs on a 32-core AMD EPYC that other builds kept at a load of 25.

| Mode | CPU, us | Allocations | System calls |
|---|---|---|---|
| TCP echo of the same size (lower bound) | 8.3, 8.6, 7.7 | 0 | 1 read, 1 write |
| HTTP/1.1 | 17.5, 17.1, 14.5 | 23 | 1 read, 1 write |
| HTTP/2, one request per connection at a time | 30.0, 37.0, 26.6 | 27 | 1 read, 1 write |
| HTTP/2, 32 streams on one connection | 10.0, 14.1, 12.8 | 27 | shared |

`epoll_wait` is shared by the 32 concurrent requests here; a lightly loaded node pays one per request.
The first guess for HTTP/2's extra cost was separate writes for the header and the body. `strace` showed
one `writev`. The cost is in user space: a task per stream, HPACK and flow control. HTTP/2 therefore wins
only when several requests share a read, and at a few hundred requests per second per connection HTTP/1.1
is the cheaper protocol for the server. In the profile, no user-space function is above 1.4%.

Timing noise (11 to 30 us for nearly the same code) exceeded every single change, so each was undone by
itself and counted in user-space instructions per HTTP/1.1 request, with callgrind. That needs
`--features rustix/use-libc`, because rustix's own vDSO lookup crashes under valgrind 3.19.

| Variant | Instructions | Allocations |
|---|---|---|
| as committed | 34,261 | 23 |
| hyper's per-request header timer, instead of one timer per connection | 35,833 | 23 |
| always tracking the JSON path, instead of parsing again after a failure | 37,735 | 37 |
| looking metrics up by name, instead of keeping handles | 36,143 | 26 |
| not boxing the other routes' future (a wrong guess: boxing saves memory per query, no instructions) | 34,136 | 23 |
| no metrics and no console statistics (their whole price) | 33,043 | 23 |

What remains above the echo is about 8 us, 2% of a query's budget. A parser of our own for HTTP and JSON
could take part of that, and was rejected: it would be the code most exposed to untrusted input.

## In the running cluster

The hot loop above understates the cost. A system profile of `steady.toml` at 24,000
queries/s over HTTP/2 (no LTO, a noisy host) charged member threads these us per query, of 531:

| h2, with slab and indexmap | phone numbers | `http` | hyper | serde_json | this crate | other normalization | metrics |
|---|---|---|---|---|---|---|---|
| 25.6 | 12.1 | 5.6 | 3.6 | 3.6 | 3.7 | 4.4 | 2.1 |

That is 61 us, before this layer's share of the kernel (100), the allocator (30), tokio (31) and `memmove` (17).
Only the first two columns were large enough to act on.

| Change | Result |
|---|---|
| [E.164 numbers without regular expressions](identifier-normalization.md) | 12.1 us become 1.1 to 1.9. Kept |
| [HTTP/1.1 from the load generator](load-generator.md) | at 18,000/s, h2, hyper, httparse, slab and indexmap fall from 35 to 14 us; about half of that returns in the kernel and in tokio. Kept |
| Routing before the future is created, so that it holds no request header (commit 6ed2600) | no gain. The cache misses of this crate's symbols moved to the combinators' (4.4 + 0.0 against 2.6 + 2.2 us). `request_cost` over HTTP/2, old against new: 40, 51, 59 against 44, 60, 60 us. Reverted |
| `tracing`'s `release_max_level_debug`, which compiles out h2's spans | h2 at 18.6 against 19.3 us, within the noise. Not kept |

Left alone, each at about 2 us or less: the two histograms, the `Date` header, the token comparison, the
idle timer, and borrowing strings from the JSON body, which would need a second request type.

## Isolating queries from other clients

| Fault in 0.2.0 | Change | Rejected |
|---|---|---|
| 64 report batches starved a node's queries | All routes but queries and health checks run on up to four threads of niceness 10 | `spawn_blocking` per step: it leaves the steps between on the query thread, and each new route must remember it |
| unfinished HTTP/2 bodies took 1.9 GB | Shared byte budgets, and 8 KiB reserved per connection | One budget alone: whoever exhausts it would block every client whose body follows its header in a second packet |
| idle connections locked out clients | At the limit, a new connection evicts the oldest that never sent a valid token | A shorter timeout: `/healthz` needs no token, and would keep a connection open |
| a reconnecting pool waited a second | A backlog of 8,192 | |
| a waiting store failed the load balancer's check | `/readyz/queries` | Relaxing `/readyz`: existing restart scripts would then stop a second replica too early |

Low priority has a hazard: a backend method that holds the node's lock on such a thread stalls queries while it waits for
a core. Starting a batch's tokenization hashes up to 8,000 identifiers under that lock. With 64 clients sending full batches
to one node of a six-member cluster, 38, 27 and 20% of that node's queries got a verdict in time. Starting the tokenization on
the query thread, in bounded chunks, gave 99, 90 and 86% (alternating 6 s runs, debug builds, load average above 100).
Release 0.2.0 lost no verdict to this client in three runs at a load average of 70, so the original fault was not reproduced.

A query's identifiers stay unparsed JSON until the node has admitted it, so a refusal neither copies nor normalizes them,
and `skip_invalid` also covers an entry of an unknown type. A body that arrives with its header sets no timer. Neither was
timed by itself. In a cluster profile, hyper, `http`, h2, httparse, serde_json and this crate together took about 16 us per
query, which bounds what a parser of our own could gain.

## Memory of unfinished HTTP/1.1 bodies

The budgets allow 96 MiB for 8,192 connections, but a node grew by several times that. hyper doubles a connection's read buffer
after each read that fills it, and the body buffer's spare capacity was not charged. The table has the peak growth of a member node's
resident memory in MiB, with 8,000 connections without TLS (development profile, one run each):

| each connection has sent | 0.3.0 | reads of at most 8,191 bytes, and capacity charged |
|---|---|---|
| one complete request | 198 | 198 |
| 4,000 bytes of a body | 232 | 230 |
| 12,000 bytes of a body | 366 | 234 |
| 60,000 bytes of a body | 650 | 238 |
| 30,000 bytes of a header | 524 | 388 |

The two changes were not measured apart. Lowering hyper's `max_buf_size` was rejected, because it is also the limit of a header.
The 25 KiB of an idle connection are mostly hyper's two buffers, and are now documented. A query fits one read, and HTTP/2 is not
limited; a batch of 4 MiB takes about 512 reads instead of 128.

## Memory of unfinished headers

The last row above needs no token, and neither does the first.

| option | result |
|---|---|
| charge header bytes to a budget | rejected: hyper's two buffers alone take 200 MiB, and a full budget would block new clients |
| a lower limit on all connections without a token | rejected: a pool that reconnects has thousands of them in the TLS handshake at once |
| limit those that wait for their client after a first read, and evict the oldest (kept) | A client with a token is authenticated by its first read. TLS handshakes count only above 8 KiB |

Peak growth of a member node in MiB with 8,000 connections, one run each (the earlier build was optimized, the later was not):

| each connection has sent | before | at most 1,024 such connections |
|---|---|---|
| 30,000 bytes of a header | 392 | 56 |
| 1,000 bytes of a header | 254 | 36 |

A client with a valid token can still hold 50 KiB on each of its connections.

## Certificates

`config check` only warns of an expired certificate. It runs before each start under systemd, and a failure would also take the node's
replica and responder down. For the same reason `/readyz` ignores the expiry.

## Behaviour that needed care

- **Early errors.** Closing a socket with unread data resets it, so a client that is still sending would
  miss its 413 or 401. An unread body is discarded for up to 2 s while the response goes out.
- **Disconnects.** With hyper's `half_close`, an HTTP/1.1 query runs to its end after its client has gone,
  at no cost. A reset HTTP/2 stream drops the future; keeping it would need a second task per query.
- **serde's messages quote values**, as in ``invalid type: integer `4111...` ``, and clients log error
  details. The value is cut out. A test also found that serde_json classes a number in place of an enum
  as a syntax error, which gave a 400 without a field. Syntax is now checked in a pass of its own.
- **Peak memory** comes from `VmHWM`. `getrusage` keeps its maximum across `exec`, and would report the
  launcher's memory for every node.
- **Derived query IDs** use a keyed hash. With a plain hash, an aggregator could test guesses of
  sequential payment references.
- **Retracted reports** give 404 with their own code, not 200 with a state, so that a client that checks
  only the status cannot take one for live.
- **A `confirmed_at` in the future** makes a report the newest one until that date, so more than 24 hours
  is refused. Putting the check in `validate` would have let a clock turn the retry of a saved report into
  a 422, and made an older backup impossible to restore. So the node looks the ID up before it refuses, and
  skips the check under the import allowance; `nilhaven import` makes it row by row instead.
