# Owners, holders and flag details guessed the day

**Found by** the independent tester of queries, a model, after reboots of every machine.

| who | how it showed |
|---|---|
| an owner | It published the levels of past days and got the advice `safe`. Its cover then counted a report after the midnight of its expiry. |
| a holder | It listed versions that it refused to answer from. The advice was `safe`, and every verdict after the stop was incomplete. |
| flag details | A report of 32 days counted as `recent`. |

**Cause.** During a doubt the store's time is the earliest possible one. The check of the doubt covered only the member's own live levels, and these three read the time directly.

**Fix.** `Store::get_unix_day` returns `None` while the possible times span a midnight, and all three use it. An owner then publishes nothing, and withdraws after 2 s, which spares the moment
after an ordinary reboot. A holder keeps its tables and lists no version, so plans, `coverage` and the advice agree with its answers. A member answers no inquiry, whether or not it flags the identifier.

**Cost.** Until the time is confirmed, a member with a gap is uncovered, and flag details get 503, for the length of the gap around each midnight. The advice does not foresee the next such period.

**Tests.** `member_that_cannot_tell_the_day_neither_publishes_nor_holds_nor_gives_details`, `day_is_unknown_while_the_possible_times_span_a_midnight`, `owner_that_cannot_tell_the_day_withdraws_unless_the_doubt_is_brief` and
`holders_that_cannot_tell_the_day_give_no_cover_and_keep_their_tables`.
