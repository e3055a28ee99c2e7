# Six assumptions about libraries that were wrong

A design review of 0.5.0 compared the code with the sources of hyper, h2, fjall, openraft and Tokio. It had reproduced the first two. All runs below were on a busy machine.

## 1. hyper drops the handler of a reset HTTP/2 stream

A cancelled query was opened, but missing from `nilhaven_queries_total` and the latency histogram. Clients cancel exactly the slow queries, so both alerts were blind to them.

| option | result |
|---|---|
| count in a drop guard | It knows no outcome, and would need a new label that the alerts must guess about. |
| spawn every HTTP/2 request | A client without a token could pile up tasks by resetting streams. |
| **spawn an HTTP/2 query once its token and body are checked** | One more task for each such query, whose cost was not measured. The gateway's limits and the deadline bound them. |

## 2. h2 limits unread small DATA frames

The review saw one GOAWAY in 63 bursts. Raw frames against a blocked token check show it every time, at stream 2,065 of 4,096 with two-byte bodies.
The review advised 2,048 streams, but 4,096 is documented, and halving it halves what a connection carries. h2's budget is half of the connection window, so the window is now 2 MiB instead of 1.

## 3. One fjall worker

Six million rows of 104 bytes with random keys, in batches of 30, three runs each:

| | time until closed | user CPU time | largest write buffer | slowest commit |
|---|---|---|---|---|
| one worker | 52, 57, 52 s | 48, 54, 49 s | 881, 881, 799 MiB | 0.15 s |
| one worker, and the writer rotates a full memtable | 34, 36, 35 s | 39, 41, 39 s | 64 MiB | 2.6 s |
| **two workers** | 28, 28, 29 s | 57, 53, 56 s | 29 MiB | 0.52 s |

The missing memory bound showed in every run, and the deadlock in none. Rotating in the writer is cheapest, but its stalls grow with the compactions, and a lease lasts 3 s.
Two workers have a price that the review missed: by fjall's source, worker 0 puts each compaction request back in the queue, so it spins while worker 1 compacts. That probably explains the 15 s of CPU time over the second row.
An import that ingests sorted files would avoid both.

## 4. openraft applies whatever is committed in one batch

The limit of 1,024 entries only concerns prefetching: a batch is the whole range by which the state lags, and openraft collects it in memory. The log keeps up to 2 GiB.

| option | result |
|---|---|
| a lazy stream | No gain; openraft's documentation says so. |
| delay appends while the state lags | Not built: in a group of three, saves would then wait for the slowest node's state instead of its log. |
| **omit the operations beyond 8 MiB, and have the state machine read them again** | A lagging node decodes those entries twice. The log now opens before the state instead of beside it. |

## 5. Tokio catches panics, and releases abort

Two places turned a panic into a disk error or a 500, which no release ever did. They now propagate it. The executable also aborts on a panic in every profile,
since Cargo builds it with unwinding for the end-to-end tests, in which a panicking task went unnoticed.

## 6. The heartbeat interval

Saves that succeeded out of 15, at three nodes in turn, with the same round trip between all of them (one run):

| round trip, ms | 100 | 280 | 352 | 448 | 548 | 700 |
|---|---|---|---|---|---|---|
| heartbeat 300 ms | 15 | 15 | 13 | 11 | 4 | 0 |
| **200 ms** | 15 | 15 | 14 | 11 | 6 | 0 |
| 100 ms | 15 | 15 | 15 | 10 | 6 | 0 |

The interruptions are real, but the interval is hardly their cause. Heartbeats are sent one after another, so the last acknowledged one gets two round trips old, against a lease of 600 ms.
The interval is now the advised third, and the limit stays at 300 ms between a member's own nodes. A longer lease would delay every failover for the sake of a layout that cannot meet the query deadline either.
