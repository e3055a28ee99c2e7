# Outcomes and statistics

**Problem.** A member could not tell whether the exchange was worth its fee. No metric may depend on a verdict, since `/metrics` needs no token, and no route took outcomes.
An outcome arrives weeks after its query, and the query path must not pay for it.

## Where the verdict of an outcome comes from

| option | cost | result |
|---|---|---|
| a row in the store for each query | 260 million rows a day at 3,000 queries/s | rejected |
| a row for each hit | One hot identifier gives 20,000 writes a second. A hit that a crash or a cap had dropped would look `clear`, and its fraud would count as missed. | rejected |
| ask the aggregators again | They keep an answer for an hour. | rejected |
| the client sends the verdict with the outcome | none; the client already stores the query ID | chosen |

The figures are arithmetic, not measurements. The price is that nodes cannot check the verdict, and cannot say how much confirmed fraud only peers caught: `peer_only_hits` is a count without outcomes.

## Counting

Each process keeps cumulative counts by day, and writes them as its own row every 10 s if they have changed. Rows merge by maximum, so a retry after an unknown result,
a late write and a restore all count once, with one rule. Increments would have needed a sequence number for each process, and another rule for backups.

Retries and hedges count again, in `verdicts` and `hits` alike. Removing them would take a set of all query IDs, shared by the member's nodes.

## Hits that only peers supplied

The node that serves the HTTP request often has no tokens, because the uplink node runs the query. Returning the member's own level would have changed the query protocol.
So a hit's request is copied, and the saving task later parses it and looks its flagged identifiers up in the store's search rows, once for each distinct identifier.
A query pays one lock and one map lookup, and a hit one more allocation.

## Outcomes

An outcome is a row under its query ID, with a revision as in amendments. The same transaction updates the sums of its day, so a read scans days and not outcomes.
Those sums have 128 bits: a saturating sum could not subtract a mistyped amount again.

## Measurements

One run each, with the test profile (`opt-level` 1), at a load average of 80 on 32 cores.

| | |
|---|---|
| counting a `clear` verdict, and a hit with a request of 200 bytes, on one thread | 47 ns, and 343 ns |
| recording one outcome | 0.8 s, the wait of any save |
| recording 500,000 outcomes in 32 concurrent batches, from a Python client | 19 s |
| statistics over those, spread over 365 days | 0.1 s |
| their backup, and its restore onto the same store | 7 s and 76 MB, and 17 s |

The cost of attributing hits, and contention on the lock between query threads, were not measured.
