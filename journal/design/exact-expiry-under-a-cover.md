# What an exact expiry under a cover must cost

**Problem.** A covered member's report [counts until the next midnight](../bugs/expiry-during-cover.md), or after 71 hours until the member returns. Two prototypes were not kept:
[prefix tables](levels-by-day.md#exact-times-under-a-cover) and [switches](expiry-switches.md). This entry looks for a design that is exact for the whole life of a cover. **All of it is on paper.** [A review](#review) has corrected its result.

**Result.** An exact design exists, so the bug stays open. No cheap one is known: a cell needs 16.1 bits for four days, and the best exact design makes the answers for an absent member 11 times as large.

## A lower bound on the tables

1. An owner may fail at any time, so its holders' parts must together determine each token's level at every later time.
2. A table's size may depend only on the owner's capacity. So it must have room for an owner whose reports all expire within the horizon.
3. To be right within 5 s over D days, it must tell 17,280 D expiry times apart for each token. Key holders store no table, and a second table would cost the same.

| horizon | one report for each token | cell, 48 bits today | four reports with different levels |
|---|---|---|---|
| 4 days | 16.1 bits | 64, or 34% more | 60 bits |
| a year | 22.6 bits | 71, or 47% more | 86 bits: 134 in all, or 2.8 times as much |

The last column is log2 of C(17,280 D, 4), since a level can fall four times. A design with four thresholds no longer needs the 12 bits of today's columns, which leaves 2.5 times.
For the largest owner, 47% is 1.3 GB and 5 Mbit/s more at each node of a table holder. Those bytes pass the relays, which [first builds already fill](../measurements/two-billion-reports.md#the-first-start-saturates-the-relays).

Step 2 can be relaxed: a separate table for a fixed 4% of the capacity holds twice the largest owner's expiries of four days. It is then not exact for a mass expiry, nor after four days, and it needs its own delta.

## Designs

| design | result |
|---|---|
| Publish further ahead at a coarser granularity | It is late by that granularity. Switches do this already: 6 to 10% of the lookups after an expiry stay late. |
| Round `expires_at` up to midnight for live members too | Both agree, but the report then counts for 12 hours on average after its `expires_at` in *every* verdict, instead of only in outages. That breaks the API's promise in order to hide the bug. Rounding down hides acknowledged reports (P4). A finer grid needs 3 bits for each token and step: 36 bytes for hours. |
| The table holder reads a switching time in the clear, which is random on a miss | Real times cluster, as at a local midnight, so it would recognize hits (P3). |
| A third party rebuilds a table of the coming expiries every 5 s, and shares it afresh | It needs no larger cells. But that party must not collude with a holder, learns the rate of expiry, and sends the largest owner's 6.6 million entries of 3 bits, or 4.5 Mbit/s, to each node during an outage. It is a new role with its own failover. |
| A distributed comparison function for each expiring token | Answers keep their size. But both kinds of holder need about 280 bytes for each such token, and every cell a seed of 128 bits. |
| **Compare a shared time in the words** | The cheapest one that is exact, with four thresholds. See below. |

## Comparing in the words

A cell also holds the time T of its token's next fall, and the size of that fall. The table holder XORs the batch's public time t into its share. The first bit in which the two shares then differ is the first in which T and t do,
and t's bit there says which is earlier. So each bit gets a slot, like the fingerprint's digits, with the message "fallen" or "not yet". Consecutive equal bits of t share a slot, which leaves 9 of 17 on average.

| | today | one fall within four days |
|---|---|---|
| shard cell | 48 bits | 68 |
| slots in each layer and set of words | 4 | 13 on average, 21 at most |
| answer for each token | 596 bytes | 1,748 on average |

The further slots are needed only once a version is over 5 s old, which depends on no report. So covers of slow members could keep their size, and only those of absent members would triple.
It is still not exact for a token's second fall, for an amendment that moves T while the delta holds it, or after four days. Four thresholds of 23 bits end that, with 4 times 12 further slots: 6.7 kB for each token.

**Why it was not built.** It changes the cells, the words, the store's timelines and three formats, and needs a new privacy argument. Each owner would pay 42% more memory and relay bandwidth at all times,
for a flag that lasts too long during an outage, in a verdict that says `may_include_expired`.

## Review

The independent tester of lost logs, a model, reviewed this entry.

- The bound of 16.1 bits holds.
- The first version concluded that the tables grow by "at least a third". That is unproven, and so are the 34% and 47% above: the time replaces most of the 12 column bits, which leaves about 55 bits, or 15% more.
- It also said that answers "triple". That describes the design with one fall, which is inexact. The exact one takes 11 times the bytes.
- The reviewer found no cheap exact design that keeps the cover.
