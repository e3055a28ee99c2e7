# After a short outage, a working committee gives final refusals until committee 0 returns (open)

**Found by** the independent tester of the fixes, a model.

**Symptom.** All aggregator nodes of two committees stop for 4 s, and only committee 1 returns. Its queries get a final `too_few_responders`, although
every member is running and has links (Q9). Release 0.4.0 gives no verdict here either, but no final refusal.

**Cause.** Every member node counts as isolated, and offers no scores until it has committee 0's witness. By inference, committee 1 then counts the members as not connected.

**Introduced by** bd0c141, the fix of [an abandoned group's answers](bug-abandoned-group-answers-live.md). That the members stay out is its known cost. That the refusals are final is not.

**Possible fix.** Keep the refusal provisional while members have links but await the witness. To remove the cost too, do not count a gap as an isolation if the
aggregators' uptimes show that they were down themselves.

**Test.** `short_outage_stops_other_committees` in `tests/known_issues`, which is expected to fail.
