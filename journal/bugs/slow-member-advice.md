# The maintenance advice counted a member that was too slow for every query as live

**Found by** an independent tester of standby answers, a model.

**How it showed.** One of six members answered 400 ms late, and was covered. One of its two key holders was told `safe`, and stopped. The other's verdicts then lacked two members.

**Cause.** The forecast took a member as live if it was responsive, and a member is responsive while it is no later than last time.

**Fix.** The forecast leaves out a member that no batch waits for, or whose response time exceeds what a typical query has for scoring.

**Cost.** After one very late answer, the advice treats the member as down until its next answer.

**Test.** `a_member_whose_answers_miss_every_batch_is_stalled_although_it_is_responsive`.
