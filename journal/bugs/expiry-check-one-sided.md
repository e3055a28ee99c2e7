# A node with a certain time answered from a state of another time

**Found by** an independent tester's reading of the code, and shown by a tester of the operator's tools, both models: with 100,000 reports, complete verdicts said `clear` for 10 s after `confirm-time`.

**Symptom.** After a correction of the time, reports stayed expired in live answers until the leader had revived them all. After an outage over midnight, `recency_decay` levels were those of the previous day until the next entry.

**Cause.** While the time was beyond doubt, the check before each lease looked only for overdue expiry.

**Fix.** It also fails if the expiry cursor is ahead, or if the logged day has been outdated for longer than an expiry may be late.

**Cost.** A member is not live for about a second after such a correction.

**Test.** `follower_answers_no_lookup_while_the_expiry_or_the_day_is_not_that_of_its_time`.
