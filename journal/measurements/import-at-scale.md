# Import and restore of real reports

## Problem

The largest member has 330 million identifiers. Its import ran at 17,000 to 35,000 identifiers/s, wrote 2,700 bytes for each, and kept 188.
The targets were 200,000, 500 and 120. **All three are missed**; this entry has what was gained and what limits the rest.

All figures are single runs of an optimized build without LTO, on 24 reserved cores of a machine at load averages of 20 to 95. The reports are JSON Lines with a UUID,
two identifiers on average, and an expiry time for 90%. Bytes and CPU times repeat well; rates vary by a fifth.

## Changes

| limit | change | its own gain |
|---|---|---|
| One thread parsed each JSON line, twice. | Chunks of lines are parsed in parallel. | For 2 million identifiers, the first batch leaves after 2 s instead of 12. |
| The report ID was stored 4.9 times, as text. | An order-preserving code packs a UUID in 21 bytes, and the record omits its ID. | A compacted store keeps 154 bytes instead of 189, including the tags of the [encryption](../design/encryption-at-rest.md) and the audit log. |
| One thread merged all tables, after every four small flushes. | Three threads, memtables of 64 MiB, eight flushes for a merge, and a level ratio of 4. The log is merged late, when most of it is deleted. | See below. These were measured only together. |
| A restore evaluated the OPRF again. | A backup has a MAC of each identifier and its token. | All processes take 53 µs for an identifier instead of 126, and no budget is spent. The rate stays at 128,000/s, because the store limits it. |

One member of one node, in files of 5 million identifiers, with the data in memory-backed files:

| store's size | before the merge settings: identifiers/s, merge CPU µs, bytes flushed and merged | after |
|---|---|---|
| 0 to 5 million | 122,000, 11.9, 990 | 116,000, 3.6, 417 |
| 5 to 10 million | 92,000, 20.5, 1,542 | 106,000, 5.5, 611 |
| 10 to 15 million | 82,000, 22.9, 1,645 | 101,000, 9.2, 974 |
| 20 to 25 million | not run | 88,000, 8.7, 868 |

"After" also has the audit log, which landed in between, four readers instead of two, and 64 batches in flight throughout. The journals add 290 bytes, and the index 130 to 310.
A node's peak memory rose by about 0.25 GB. The last two files each had pauses of a few seconds, whose cause was not found.

## Wrong guesses

- I expected the merges to limit a small store too. With them at a third of their cost, its rate did not change.
- Storing the log's values in blob files was tried along with other settings, and not kept: the late merge needs no second kind of file to verify.

## What limits it now

Timers in the apply show, for each report: 5 to 7 µs to apply it, and 8 to 10 µs for `fjall` to journal its four rows and insert them into the memtable. That writer is one thread, so it bounds the import
at about 220,000 identifiers/s on this machine. The two overlap only between large transactions: a small one, such as an audit entry, first waits for the previous write. The apply waits 4 µs of each report for it.

The next step is to collect large transactions for a second or two, and ingest them as one sorted table. That skips the journal and the memtable, but `records` and `changes` would no longer be written atomically,
and every scan would force a flush. At 330 million the Bloom filters exceed the 32 MiB cache sixfold.

Not built either: snapshots that resume, saves during the disk replacement of a group of three, erasure without a rewrite of the store, and `backup --follow`.

## A queue of deferred writes

Up to four writes are now deferred, and a small transaction joins the queue instead of waiting. Release builds imported 3 million identifiers into a store of 14 million, alternating:
26.5, 28.1 and 27.5 s before, and 25.8, 25.7 and 25.0 s after. **I expected nearly twice the rate, and got 7%**, or 118,000/s. In a run with timers on a busy machine, the apply and the commit took 32 of 37 s,
and the writer 23, so both must halve for the target. The rate is [about the same at 100 million](two-billion-reports.md#the-largest-member).

## Proofs instead of trust

A restore could have sent bare tokens, with the OPRF key's name in the header. But a restore normalizes each identifier again, and a device may then get another form, whose token differs.
A MAC over the normalized bytes, under a key for the member and the OPRF key, makes every such case fall back to the OPRF, and needs no further scope.
