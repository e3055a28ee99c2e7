# Refusals of forwarded queries were late on scarce cores

**Found by** the fixer of lost logs, a model, when longer messages changed the random draws of `responses_are_in_time_at_twice_the_capacity`.

**Symptom.** That test's load had 1 to 3 late responses in 6 of the seeds 0 to 29 before the change, and 1 to 9 in 6 of them after it. The test's own six seeds had passed by chance. All were refusals at a forwarding node, up to 4 ms late.

**Cause.** A forwarded query had no margin, since its sibling should refuse it first. On scarce cores the sibling gets it late, and the forwarding node's own timeout waits for a core.

**Fix.** While cores are scarce, a forwarded query has the 10 ms margin of a submitted one. A first version, which also applied it without spare capacity, left late responses in 1 of 30 seeds, one of the test's.
Siblings then stopped repeating an unchanged state of the logs. That saves traffic but only draws anew here, and gave none in 30 seeds. The second condition was dropped, since `short_pauses_of_noisy_coordinators_lose_few_queries` failed with it.

**Cost.** In that state, a sibling's verdict from the last 10 ms is lost.

**What stays.** In that one seed, the thread got no core for about 80 ms. Taking the longer of two long input waits for the reply margin removed one of its two late responses, and was not kept.
Any change of a message's length draws anew, so the test can fail again for that cause.

**Packet loss.** With query protocol 6, `packet_loss_loses_few_queries` measured 0.99925 against its limit of 0.9995, with and without this margin. A draft whose messages differed by a few bytes had passed.
Over 32 seeds of 8,561 queries, protocol 5 lost 46 queries and protocol 6 lost 109. Two seeds have 55 of those; in the one that was read, 24 queries of one coordinator within 20 ms. No cause in the change was found.
