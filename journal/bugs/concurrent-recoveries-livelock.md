# Two concurrent recoveries refused each other's epochs without end

**Found by** the independent tester of histories, a model.

**Symptom.** Two of three aggregators rebooted together, one with 340 ms of delay to its peers. Neither recovered within 40 s, and all queries were refused.

**Cause.** A source [refuses an epoch](replaced-aggregator-votes.md) that any process of the requesting node has read there. Both nodes chose the same epoch, and each one's
retransmitted first round then read it at the other. Both started over at once, and so stayed in phase.

**Fix.** After a refusal, a recovery waits for a random time of up to four round trips, and at most 4 s. Exempting a recovery's reads was rejected on paper: a source cannot tell them from those of a voting process.

**Cost.** That wait, which is milliseconds on fast links.

**Test.** `concurrent_recoveries_over_a_slow_link_finish`.
