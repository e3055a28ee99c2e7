# A time that lagged dropped disputes, ended reviews early and backdated the audit log

**Found by** the independent tester of outages, a model. All wall clocks were right, and every machine had been off.

| outage | symptom |
|---|---|
| 2 days | A member ignored a notice that was over a day ahead of its time, and still advanced its cursor. It never got the dispute. |
| 2 hours | Disputes and audit entries were dated 2 hours early. After `confirm-time`, a review of an hour closed within 26 s, with `reviewed_by: 0`. |

**Cause.** During a doubt the store's time is the earliest possible one. That is safe for the *end* of a period, such as an expiry, and wrong for its *start*.
It is the same mistake as in [the guessed day](guessed-day.md): a reader took one number where there is a range.

**Fix.** A period starts at the latest possible time, and ends by the earliest. A receipt is never dated before its notice, which also covers a lag that the member does not know of.
Members no longer reject a notice for being ahead; relays still do. With a doubt of over a day, an opening gets 503, and the cursor waits.
Keeping the cursor before every notice that is ahead was rejected on paper: one notice that was opened under a mistaken confirmation would block all later pages.

## Every reader of the store's time

| reader | with a time that lags | change |
|---|---|---|
| opening and receipt of a dispute | dated early | the latest time |
| offers, votes, and the state `expired` | late, but an own dispute that was ahead was not offered | no earliest time |
| a decision's time | counts as a review until the ballot freezes, by the same time | none |
| audit entries, and their write copies | dated early | the latest time, or none if there is no bound |
| the start of a history after an accepted loss | disputes from just before it were not matched with restored reports | no time, so that all are |
| whether an approval is a withdrawal | a withdrawal at an old store was acknowledged like a grant | the latest time |
| client certificates | one that was issued since the cut got 503 | its period starts by the latest time |
| tokens, approvals and single sign-on | they use the range | none |
| purges and the deletion of old disputes | late | none |
| compaction, sweeps and the scoring queue | a confirmation makes one run early | none |
| statistics, query IDs and `confirmed_at` | they use the committee's clock | none |

**Tests.** `time_that_lags_neither_drops_a_notice_nor_shortens_its_review` and `entry_is_not_backdated_while_the_time_is_in_doubt`, and on processes the last two of `power_cuts.rs`.
