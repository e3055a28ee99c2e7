# Publishing coming expiries ahead

**Problem.** A covered member's report that expires within a day [counts until midnight](../bugs/expiry-during-cover.md). The [exact prototype](levels-by-day.md#exact-times-under-a-cover) was too large.
The untried idea was to publish the coming expiries ahead, padded, for holders to apply at their time.

**Result.** It works on real processes and removes over 90% of the late answers in a component test, but it is not exact, and it doubles the delta. It is not in the product:
[expiry-switches.patch](../patches/expiry-switches.patch), against 1e9b0406, has it from the store to the holders.

## Design

| way to apply an expiry later | result |
|---|---|
| A whole delta for each time slot | A miss gives random output, so the deltas cannot be added, and each must hold all earlier expiries. That is 7 bytes for each entry and slot. |
| A patch to the table's cells | The table holder knows the queried tokens, and sees whose cells change. |
| A third table that is sent rarely | Every answer grows by half. A retraction must cancel its entry at a secret time, which is the same problem again. |
| **A switch: one bit for each entry and slot** | Built. The others were rejected on paper. |

The delta's words already hide whether a lookup hits. So a token that will expire enters the delta early, and a second table over the delta's tokens has one bit for each of 56 slots.
Each holder appends its share of the current slot's bit to its fingerprint, so a set bit makes the hit a miss, and the shard's level applies. Answers keep their size, and every version has fresh
switches, so retractions need nothing. A slot lasts 4 s, or a fifth of its distance from the version's time. An expiry applies at the start of the next slot, and never early.

**Privacy,** argued and not reviewed. The slots depend on no report, both tables have the delta's capacity, and coming expiries take only the room that changes leave. So sizes show nothing new.
The slot is part of the words' key, as the day is. A sum changes only with a level, so P5 is unaffected. An expiry shows at a slot's start, which can hint that a covered member was the flagger; midnight does that today.

## Measured

`expired_report_of_covered_member` held in 3 of 3 runs. With the owner killed 144 s before the expiry, the sums fell 4.8 s after it, in one run.

The patch's test has 900 tokens whose expiries are uniform over an outage, and 180,000 lookups through the real words. No value was early or invalid.

| outage | lookups after the expiry that count it over 5 s late | latest |
|---|---|---|
| 20 s | 0 | 3 s |
| 1 minute | 0.8% | 9 s |
| 10 minutes | 6.4% | 87 s |
| 1 hour | 7.9% | 9 minutes |
| 8 hours | 9.5% | 68 minutes |

A version grows from 11 to 22 kB at the smallest capacity, and from 545 to 1,090 kB for 350 million identifiers. By calculation that owner's 11 Mbit/s to each table holder become 15.

## Why it was not kept

- It is within 5 s only for the first 25 s of an outage. The reproduction passes because its expiry comes that soon. Slots of 4 s for a whole day take 2.7 kB for each entry, each second.
- Only expiries that fit in the delta are published. The patch reads 2,048 tokens, which is under 2 minutes of the largest member's.
- The added bytes go through the relays, which [two billion identifiers](../measurements/two-billion-reports.md) have already filled. Owners would then withdraw, and lose all their flags. That was not measured at scale.

It is worth its bytes if short outages matter most and the relays have room. The patch still lacks:

- an inventory that lists no version while the time, and not only the day, is in doubt;
- a reader for versions without switches, and new fixtures;
- a token's second expiry, one that leaves a third level, and those after the next midnight, which all stay late;
- a search for a token's shard that is not linear, since it runs under the store's lock.
