# A level is a function of the time

## The problem

| symptom in 0.5.0 | how we knew | cause |
|---|---|---|
| A covered member's reports neither expired nor decayed. | An independent fault run met it in 360 sums. | Tables had one level for each token. |
| A crash just after an expiry left the previous level in the cover. | review | An expiry was published after it had happened. |
| 825,000 reports that expired together omitted a running member for 21 s. | a scale run | The index changed only when the expiry cursor rewrote each record, at 34,000 a second. |

An expiry is known long before it happens, so the work can be done before it.

## Decision

A second cursor runs 3.5 days ahead of the expiry cursor. Each token of a report between the two has a *timeline*: the summary that remains after each expiry time.
Lookups evaluate it at the batch's time. Shards and deltas evaluate it at four midnights. The expiry cursor stays, but no answer waits for it.

| option | why not |
|---|---|
| Round `expires_at` up to midnight, and keep four levels in spare index bits (the first design). | It changes the meaning of the API. Without rounding, four levels do not help a mass expiry at noon. |
| Keep the expiry time in spare index bits. | Seconds over four days take 19 of the 22 free bits, staged imports need 16, and a token with two reports needs two times. |
| Make the cursor faster. | Any rate only moves the size at which a member is omitted, and does nothing for a cover. |
| Timelines for all expiring reports, without a cursor. | With a lifetime of a year, that is 100 times the memory. |
| Store levels in the timeline. | A new scorer or a service's answer would outdate all of them. Summaries are independent of both. |

Details that mattered:

- **A column is the day modulo 4.** Shards of different days then need no metadata of their own, and a version names one range.
- **Past columns are not compared.** Otherwise the cursor's pass after midnight puts every expired token into the delta, which discards the shards.
  The price is that a day that moves back discards them.
- **Shard cells have 48 bits and delta cells 56.** With 56 for both, holders need 40% more memory instead of 20%. A miss is taken for a hit with probability 2^-36 + 2^-40, down from 2^-38 + 2^-36.
- **The day is part of the words' key.** Holders that disagree on it give undecodable words (2,500 of 2,500 in the test), and never a wrong value.
- **A log entry starts the cursor.** Replicas of 0.5.0 stop at different positions. A cursor that started at the upgrade would differ between them, and so would their deltas' base levels.

## Which time

The batch's timestamp alone would break P7: with all aggregators two days ahead, covers would hide tomorrow's expiries. Each node's own time alone would make holders disagree around
every midnight. So a node takes the timestamp if it is within 30 s of its store's time, and otherwise the store's time.

The first version took the earliest possible time whenever the time was in doubt. An independent tester's reproduction showed the mistake: all clocks stepped back just after an expiry, before the cursor
had passed it, and the report counted again. The store's time follows monotonic clocks then, so it needs no such rule.

## What the verdict says

`may_include_expired` is true if any counted member is covered. A flag for "this owner has an expiry today", or for the identifier, would tell the querier about one member's reports.
A flag for "the version is over 5 s old" would spare slow members, but misses a crash just after an expiry, and an expiry that waits behind midnight's backlog.

## Measured

Six members of one node and three aggregators. One member imported 825,000 reports with two identifiers and one expiry time. Another queried eight of those identifiers ten times a second, for 70 s after that time.
Version 0.5.0 is a release build and the new code a development build, so the backlog's durations do not compare. The three clusters of each run shared a busy machine. A third run was void, because its import outlasted the expiry.

| run | code | expiry | omitted | answers with an expired report | uncovered | backlog |
|---|---|---|---|---|---|---|
| 1, load average near 85 | 0.5.0 | midnight | over 65 s | 38, for 4.1 s | over 69 s | over 70 s |
| | new | midnight | 0 | 0 | 0 | over 70 s |
| | new | noon | 5.7 s | 0 | over 69 s | over 70 s |
| 2, less load | 0.5.0 | midnight | 16.9 s | 39, for 4.1 s | 22.5 s | 21 s |
| | new | midnight | 0 | 0 | 0 | 63 s |
| | new | noon | 0 | 0 | 67 s | 66 s |

In run 1 the leader kept 16 expiry commands in flight, for which a lease's renewal waits. That is the likely cause of the 5.7 s, so it now keeps 2 while no lookup depends on them.
Run 2 had that change and less load, so it does not isolate the change's gain.

## Bugs on the way

A test compares lookups, and shards plus changes, with a recomputation from the reports, over 1,500 random commands with clock jumps and restarts. It found two bugs that the example tests had passed:

- A report that is *not* about to expire did not refresh its token's timeline, so that the level fell too far at another report's expiry.
- After a retraction, the look-ahead cursor's next time could be due without a report. It then waited for the expiry cursor, which had nothing to do.

## Attack

By the independent reviewer of the design, a model.

| finding | result |
|---|---|
| A tolerance of 2 s omits a covered member each midnight if clocks differ by more, although up to 30 s counts as agreeing. | Changed to 30 s. The threat model states what a coordinator gains by that. |
| Holders with a gap in their observed time select different days, until they confirm the time. Accept any time in the range of doubt. | Not adopted: clocks that are ahead would hide live reports in complete verdicts. The cost is an omission. |
| An owner and its holders may select different days. | An owner in doubt answers only if no level depends on the doubt. Holders in doubt are late, which the verdict's field covers. |
| Probing timelines only for matches would show matches in the timing. | They are probed for every token. One that has a timeline still costs one more memory access. |
| The index and the timelines are two reads. | They are written and read in opposite orders, so a lookup has the old level or the new one. A shard's scan is longer, so an open build tracks every write to a token with a timeline. |
| A shard that is built while the look-ahead is behind has wrong later days. | The delta corrects them as the cursor advances, or the shards are rebuilt. That follows an upgrade or an outage of over 12 hours. |
| A local midnight is not midnight UTC. | Such a mass expiry omits nobody, but still ends the cover for its duration. The manual says so. |

## Exact times under a cover

A cover must compare the batch's time with a secret expiry time. The prototype, [expiry-prefixes.patch](../patches/expiry-prefixes.patch), turns that into equality tests, which the words can do.
It writes the second of the day in digits. Each digit gets one more table, with a correction under every prefix that is after the expiry, so that at most one of them matches.

20,000 tokens were each looked up one second before their expiry, at it, and at a random time. No value was wrong, and 1 of 180,000 was undecodable.

| digits | exact to | entries for each expiring token | bytes | tables in each answer |
|---|---|---|---|---|
| none, as built | a day | 0 | 0 | 2 |
| 24 | an hour | 12.0 | 97 | 3 |
| 24, 60, 60 | a second | 70.7 | 566 | 5 |
| 8, 6, 6, 6, 5, 10 | a second | 17.5 | 148 | 8 |

It works, but was not kept. By calculation from these figures:

- An answer grows 2.5 to 4 times, from 596 bytes for each token and absent member. Every slow member's cover pays that within the deadline, since skipping the tables would show that it has no such expiry.
- A retraction must cancel up to 141 entries, in deltas of these tables. That doubles the added tables again.
- The largest member's 1.65 million tokens a day need 0.24 to 0.93 GB for each day. That size would tell holders its rate of expiry. Padded for all its tokens, the tables grow 22 to 84 times.

Hourly columns in the cells need no further words, but 36 bytes for each token instead of 1.5, and are still not exact.
