# Verdicts omitted a covered member after an aggregator's restart

**Found by** the independent tester of histories, a model.

**Symptom.** One member is down and covered, one of three aggregators is missing, and another restarts. For about 1.2 s, every verdict omitted
the member and its mate, and was final.

**Cause.** The restarted acceptor votes after about 1.35 s, but its relay counts in reads of the minimums only after 2.5 s. In between, coordinators
have a quorum but no cover.

**Fix.** The cover plan says when reads do not complete. A coordinator then proposes no incomplete sum, for up to 4 s after its committee regains a quorum.
The relay's delay cannot be removed: it outlasts the majorities that count its previous process.

**Failed attempt.** Starting the 4 s whenever reads stop made one coordinator refuse queries while its committee was healthy, which two simulator traces showed.
The wait now only extends an outage.

**Cost.** Those queries get provisional refusals. If reads keep failing while a member is absent, the refusals last 4 s before verdicts are incomplete.
The same applies in the first seconds after all aggregators start.

**Not examined.** The tester twice saw a few incomplete verdicts just after a cut between one aggregator and the members had healed.

**Tests.** `no_verdict_omits_a_covered_member_after_a_restart_with_one_aggregator_missing`, its variant with a reboot of all, and `incomplete_verdicts_resume_if_no_read_of_the_minimums_completes`
in the simulator.
