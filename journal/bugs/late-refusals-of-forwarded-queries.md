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
In seeds 0 to 31, of about 8,500 queries each, protocol 5 lost 46 queries and protocol 6 lost 109. In seeds 32 to 79 they lost 155 and 151.
The limit allows 34 in eight seeds, and a single stall loses 20 to 40. Of those ten groups of eight seeds, protocol 5 exceeds it in two and protocol 6 in four.
Its causes were older: see [takeovers after a lost packet](takeovers-after-a-lost-packet.md).
