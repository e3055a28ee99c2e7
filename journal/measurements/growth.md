# Growth beyond the measured sizes

This entry is on paper. The largest measured sizes are 200 members and 2 billion identifiers (scale-runs.md). Every
figure here is extrapolated from those runs or from a component's benchmark, and none of the remedies is built.

## 1,000 members

The manifest allows 1,024 members, and the packed sum has room for 16,383, so no format changes. Every query still goes to
every member, so the cost of the fan-out grows 25 times from 40 members, and the OPRF's does not grow at all.
Assume 12,000 queries/s of 2.3 identifiers, 3 nodes per member, one committee and 30 ms batches, the default at that size.

| order | what breaks | estimate | remedy |
|---|---|---|---|
| 1 | A coordinator's socket operations | 33 batches/s x 1,000 members is 33,000 writes and as many reads a second on one machine, beside 6,000 pings. 200 members already miss the deadline on virtual machines, even with a budget for hedges | A relay: the coordinator sends a batch to each of a few nodes of its own organization, which each serve a slice of the members and return partial sums |
| 2 | The deadline's slack | With 2% of members stalled at any time, some member is always late, so nearly every batch waits for its cut-off. The median moves to about 180 ms, and an extra 20 ms anywhere is a refusal | Close a batch once a stated share of the cohorts has answered |
| 3 | Traffic | A token is 32 B to each member and 8 B back: 92 KB per query, or 8.8 Gbit/s. Two coordinators would send 3.5 Gbit/s each. A member still receives only 7 Mbit/s | More committees divide it. Deriving a batch's labels from one seed would halve it, but acceptors rely on labels that are bound to the query ID |
| 4 | Decision records | A proposal lists an 8-byte nonce for each member that answered: 8 KB. At 30 queries per proposal that is 310 B per query, over the 200 B target; at low rates, far more | Longer batches, or reused nonces with a wider PRF input ([decision store](../design/decision-store.md#200-bytes-per-query-at-low-rates)) |
| 5 | Mask shares | 15 ns per identifier and member (masks.md) is 35 us per query at each acceptor that sends shares, and 0.2 ms per proposal. Together that is half of the one acceptor thread | Derive them on the runtime's threads |
| 6 | The manifest | 6.5 MB of the 12 MiB limit, sent to 3,000 nodes for each change: 20 GB. A new member changes it, which becomes a weekly event | Send differences; admit members in groups |

Items 1 and 3 are divided by the number of committees, but more committees make smaller batches, so the frames that
*members* handle multiply instead. That is why the relay is the better remedy: it keeps one batch stream per coordinator.

Privacy does not break, and its cost stays proportional: an absent member still removes one cohort mate. But a
member whose absence is permanent keeps its neighbours' fresh lanes open, and among 1,000 members there always is one.

## 20 billion identifiers

The query path does not notice: a lookup reads two cache lines at any size, and the chance of a false match of the
96-bit key rises to once in 400,000 years at ten times the peak rate. The largest member is what breaks. With today's
skew it holds 16.5%, or 3.3 billion identifiers.

| order | what breaks | estimate for that member | remedy |
|---|---|---|---|
| 1 | Report writes during a restart | Loading takes 27 to 59 ns per identifier on 4 threads, so 1.5 to 3 minutes. With 3 nodes, writes wait that long | 5 nodes; more loader threads |
| 2 | Replacing a disk | The index alone, 66 GB, takes 27 minutes at the measured 41 MB/s. Real identifiers also have report records, which the filler in the benchmarks lacks; at a guessed 150 B each they add 500 GB and over 3 hours. Past 128 MiB of new log the copy may have to start again | Split the store, and copy ranges in parallel from different peers |
| 3 | Memory | 84 GB after a start, and up to 101 GB after growth. One machine can hold it, but no longer a cheap one | Split the store |
| 4 | The first import, and a change of the OPRF key | 16 hours at 57,000 identifiers/s. All members together need 20 billion x 3 evaluations from the aggregators, about 550 core-hours at 100 us per identifier | More committees; one apply thread per range |

## Splitting a member's store by token range

Tokens are uniform, and the index already has 64 shards chosen by the first six bits of the hashed key, each with its own
file. A *range* is a power-of-two run of those shards, so it splits by moving files, with no rehashing and no rebalancing.
A hot identifier adds the same constant work to one range.

A report has several tokens and must count once, so reports and tokens cannot share a partition key.

1. **Report groups.** Raft groups partitioned by a hash of the report ID, as today's one group. They deduplicate, keep
   the plaintext and acknowledge after three copies. The acknowledgement path does not change.
2. **Index ranges.** Derived state, with no consensus of their own. Each replica of a range follows the committed logs of
   all report groups, filtered to its tokens, and checkpoints one applied position per group. Applying each position once
   gives exactly-once counting without a transaction across groups. The per-token histograms that undo a retraction move
   here, so a retraction's log entry must carry the report's tokens and features.
3. **Freshness.** A range answers only within 3 s of confirming its position with every report group, which extends
   today's lease. Store time becomes one clock per group, so a range stamps entries with its own clock as it applies them.
   That errs towards "fresh", which is the safe direction for P4.
4. **Queries.** The responder unseals a batch, sends each range its tokens, and masks the levels when all have replied.
   Aggregators still see one member. The cost is one round trip inside the member's network. If any range has no fresh
   replica, the member declines the whole batch: answering 0 for those tokens would be a wrong answer, and declining only
   them would show a coordinator which range a token is in.
5. **Splitting live.** Start replicas for the two halves from hard links or copies of the shard files, let them catch up
   from the checkpointed positions, switch the responder's range table, and stop the old replicas.

The price is availability: a member is present only if all its ranges are. With a node stalled 4% of the time and three
replicas, 8 ranges add 0.05% of absence, but 28% of batches need a hedge inside the member instead of 4%. So the split is
worth building only above about 1 billion identifiers per member, where a restart passes a minute. The cheaper first
step is to keep one report group and split only the index.
