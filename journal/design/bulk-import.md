# Bulk import

## Counting once

The server deduplicates by report ID, so exactly-once needs no client state. A file without IDs was
the open question:

| ID of a row without one | Same file again | Sorted, extended or re-saved file |
|---|---|---|
| random | counts twice | counts twice |
| file hash and line | once | counts twice |
| hash of the canonical content (chosen) | once | once |

The price is that two identical rows are one report. The checkpoint only saves time: it is bound to a
hash of the file, the options and the destination, and any mismatch starts from the first row.

A report with one bad identifier is rejected whole. Saving the rest would make the corrected report a
conflict, and a retracted ID cannot be reused.

## Pacing to the quota

The first version (commit 0396c49) relied on HTTP 429 and `Retry-After`. Reading the quota code showed
why that cannot work. A gateway evaluates a batch in parts of 256 identifiers, an aggregator allows a
burst of one second, and one refused part fails the batch. At 200 identifiers/s, each attempt of 1,000
would spend the quota on its first parts and lose the rest. Nodes now report `import_per_s` in their
status; the client limits a batch to half a second's quota and spaces the requests. An end-to-end test
imports 800 identifiers at that quota. Adaptive backoff would need no new field, but it wastes quota
on each probe.

## Reading real files

`csv::Reader` buffers a record of any length, so one unclosed quote would read the rest of the file
into memory. `csv-core` with a fixed buffer bounds that and gives exact line numbers. An unclosed
quote in an ignored last column is worse, since the following rows vanish without any error. A quoted
cell whose later lines have a row's number of delimiters is therefore rejected.

I ran 184 re-saved variants of three samples (delimiters, encodings, title rows, date and number
formats, damaged cells) through `--dry-run`. 117 gave the clean result, 60 were rejected, and 7
differed because an amount or all rows had been removed on purpose. None was misread. Amounts in
scientific notation were rejected with a message that did not name the cause, which is fixed. They
stay rejected, because the notation may have dropped digits.

Prefixing formula cells with an apostrophe is not enough for the file of rejected rows: a spreadsheet
in a semicolon locale splits `a;=1+1` into two cells. Every segment after a possible delimiter is
escaped, reversibly, so that the file can be corrected and imported.

## Where the time goes

CPU per identifier by thread, in µs, for 100,000 rows into a member of 5 nodes, release build. Other
work kept all 32 cores busy, and the OPRF threads of an import yield to it, so the rates mostly
measure that work.

| Load average | Batches in flight | Rows/s | Client | Gateways' OPRF | Aggregators' OPRF | Store disk, 5 replicas | Other member threads |
|---|---|---|---|---|---|---|---|
| 309 | 16 (default) | 5,200 | 20 | 119 | 96 | 57 | 34 |
| 308 | 48 | 7,900 | 21 | 103 | 91 | 55 | 34 |
| 118 | 16 | 40,000 | 17 | 99 | 86 | 49 | 24 |
| 113 | 32 | 13,500 | 18 | 100 | 87 | 45 | 23 |
| 136 | 32 | 22,300 | 18 | 94 | 84 | 43 | 23 |

That is 260 to 330 µs, so 32 idle cores bound the rate near 100,000/s, and 50,000/s needs about half
of them. The first serial limit is each replica's disk thread, at 9 to 11 µs or about 100,000/s. These
are estimates: the target of 50,000/s has not been measured on an idle machine. The noise hides any
effect of concurrency, except on memory: 92 MiB at 16 batches and 132 MiB at 48.

Converting a row takes about 10 µs, which would cap one thread at 100,000/s, so only splitting is
serial and each batch is converted on the blocking pool. The client sends canonical values, which
spares the gateway the slower national phone format.

Small inputs, medians on the same loaded machine without link delay: `query` 35 ms, `report` 26 ms, an
import of 6 rows 60 ms, and export, backup and restore of 35 reports 33, 43 and 96 ms, each including
the start of the process. From Python, a query took 11 ms, a report 17 ms, and a batch of 1,000 took
870 ms, of which 20 ms was the client's CPU.

## Release 0.3.0: 200,000 identifiers/s is missed

1,000,000 rows of `measure_bulk_commands.py` went into a new cluster of 8 members with 3 nodes, in alternating runs on 32 shared
cores. "After" is a release build without LTO. It also has other commits than "before".

| seconds | 0.2.0 | before | after |
|---|---|---|---|
| elapsed, load average 24 to 34 | 9.2, 8.8, 9.3 | 12.3 | 11.5, 11.8, 12.4 |
| elapsed, load average 70 to 130 | 17.8, 24.3, 27.3 | 13.8, 20.0, 17.9 | 14.9, 19.6, 17.6 |
| CPU of all nodes, from their start | 197 to 227 | 87 to 98 | 84 to 95 |
| CPU of the command | 8.4 to 9.6 | 12.6 to 14.2 | 9.5 to 10.4 |
| CPU of `--dry-run` | 5.5, 6.6 | 8.9, 9.6 | 6.4, 5.6 |

The changes were measured only together.

- The pass that finds non-adjacent rows maps only the report ID, and compares content in a further pass only if an ID recurs.
  A record is validated as UTF-8 once, and SQL timestamps skip the regular expression. These save a quarter of the command's CPU time.
- A transaction compares row keys by an inline prefix. `memcmp` and `BTreeMap::insert` had 17% of a member node's samples,
  but the gain is within the noise.

With spare cores 0.2.0 is faster, because its extra CPU time is in the OPRF, which is parallel. Each replica's disk threads add
up to one busy core, and applying entries is serial. It has grown by the search rows and the tracking of level changes.
More batches in flight do not help: 56 took 11.9 s, and with 96 on a loaded machine nine batches were sent twice.
Writing the search rows on another thread is untried.

## Shortening the serial apply: 200,000 identifiers/s is still missed

A call-graph profile split a replica's 10 µs per report into 3.0 for `fjall`'s journal and memtable, 2.3 for the tally, the level changes
and the record, 2.2 for finding that the report ID is new, 1.0 for the index and 0.4 for the log. The search rows cannot be written
apart from their reports, because one batch makes both atomic. The lookups and the index can be, and that needs no change of format.

The same million rows, in three alternating rounds of release builds without LTO, at load averages of 22 to 60:

| seconds | CPU of the leader's and followers' `store-disk` threads, per replica | elapsed |
|---|---|---|
| before | 9.7 to 10.6 | 11.7, 16.0, 11.3 |
| report IDs are looked up ahead, and the index is updated, on a second thread | 6.9 to 7.4 | 9.5, 11.9, 9.3 |
| and small values are encoded on the stack | 6.2 to 7.5 | 8.5, 12.9, 9.5 |
| and 60 batches in flight, not 32 (not kept) | 6.4 to 6.7 | 11.3, 15.5, 8.6 |

The two halves of the second row were measured only together. Their work has moved to another thread, not gone. The third row's gain is within the noise,
although the reallocations had 5% of the thread's samples. About 6.5 µs bounds the rate at 150,000/s.

Untried: applying the next transaction while `fjall` writes the previous one, which would leave about 4 µs, but every read of the apply would
need an overlay of the unwritten rows. Discarding the shards sooner in an import would save about a second, whatever its size.

## A pipeline in each replica

A timeline of each stage, in steps of half a second, showed that the serial apply was only one of four losses:

| loss | per million rows | change |
|---|---|---|
| `fjall`'s journal and memtable, after each transaction | 2.5 s | A transaction of 256 rows or more is written while the next is applied. |
| 262,144 level changes, tracked and then deleted in one transaction that stalled the log | 0.9 s | The publisher discards the shards once the import has made twice the changes that a delta holds. It would rebuild them all anyway. |
| the pass over the file before anything is sent | 0.64 s of CPU | `memchr` replaces a loop over each byte: 0.43 s, twice each. |
| the pacer gave no credit for a stall, so the quota of 250,000/s capped each moment and not the average | not isolated | a token bucket of half a second |

I had expected the deferred write to need an overlay in every read of the apply. It needs one in the database's point read. Scans, syncs
and other writes complete the deferred write first, so no caller can miss a row. The read-ahead now also loads the tallies and existing
records, on up to two threads. No stored format or Raft message changed.

**Roofline.** The writer takes about 2.5 µs per report, which is `fjall`'s single-writer limit of 400,000/s. The apply and the commit take 3.5 µs,
or 285,000/s. The quota allows a million rows in 3.5 s. With 0.5 s for the check, the bound is about 245,000/s. The 80 µs of CPU time in all
would allow 400,000/s on 32 cores. With the first change alone and an idle machine, half-second steps had 184,000 to 296,000 reports/s.

**200,000/s is not shown.** The machine was shared, with load averages of 35 to 140, and the rate follows the free cores more than the code.
Seconds for a million rows, in alternating pairs, with the cores that other work used; the new builds had four readers:

| file | bb5dcd5 | new |
|---|---|---|
| `measure_bulk_commands.py`, without the `memchr` change | 24.4 (26), 14.7 (27) | 12.1 (25), 9.2 (22) |
| the same, 7f8cb62 | 17.5 (27), 11.7 (20), 21.6 (28), 8.1 (14), 16.4 (26) | 49.3 (30), 13.8 (24), 30.6 (29), 27.5 (28), 8.1 (16) |
| UUIDs, cards, IP addresses, US accounts, emails, up to 3 identifiers a report, hot identifiers, expiry times and 5% duplicates, with 10 million identifiers preloaded | 20.0 (24), 12.3 (3) | 31.7 (26), 17.2 (21) |

The new build lost most of these pairs, each time with more competing work. They cannot rule out that it is slower on a saturated machine,
where a transaction waits for more threads to be scheduled. Single runs, each with one change switched off:

| variant | seconds (other cores) | CPU of all nodes |
|---|---|---|
| bb5dcd5 | 7.9 (6) | 67 |
| all changes | 7.0 (15) | 72 |
| no deferred write | 6.9 (17) | 66 |
| one reader | 8.3 (21) | 66 |
| no early discard | 10.4 (23) | 76 |
| no credit in the pacer | 13.9 (26) | 74 |
| deferred write, readers and pacer only; two readers | 6.2 (9) | 71 |
| the same with four readers, 8 batches per node and 64 in the client | 5.9 (1) | 76 |

These do not isolate any change's gain. Four readers took 5.6 µs of CPU per report where one had taken 2.3, because they share `fjall`'s
version lock and the same filter blocks. In one more pair, two readers took 7.5 s and 64 s of CPU against 8.6 and 72, so the limit is two.
More batches in flight were not kept, because they tripled the wait in the log, which live writes share. A second `fjall` worker was not
tried: by its source, the first one requeues compaction requests in a loop while the second is busy.

## On an idle machine

`measure_bulk_commands.py` with 1,000,000 rows on 32 AMD EPYC cores without IFMA, one run each, in rows/s:

| commit | `import` | the same file again | `export` | `backup` | `restore` |
|---|---|---|---|---|---|
| release 0.3.0 | 116,377 | 169,420 | 203,287 | 196,084 | 117,592 |
| e491180 | 157,664 | 187,286 | 202,695 | 195,501 | 192,080 |
