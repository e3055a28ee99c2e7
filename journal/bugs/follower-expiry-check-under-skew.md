# Followers were not ready while the leader's clock was 10 s behind

**Found by** the independent tester of the fixes to time and scoring, a model. It was a regression of [the check for overdue expiry](guessed-time.md).

**Symptom.** With the clocks of the leader and of one aggregator 10 s behind, and a report expiring each second, both followers stayed not ready.

**Cause.** Nodes' agreed times may differ by up to 30 s. A follower compared the leader's expiry cursor with its own time, and allowed 5 s.

**Fix.** A follower also allows for the difference between its agreed time and the earliest that any sibling can have, which follows from the
aggregators' clocks. That is 0 while those agree, so the check stays as tight as before. The leader's own check is unchanged.

**Test.** `follower_answers_while_only_an_agreeing_clock_of_the_leader_is_behind` in `crates/store/src/tests/clock_errors.rs`.

**Second pass.** The next independent tester, a model, found that one aggregator a day behind made the allowance a day, so that followers counted expired reports.
Only a clock within 30 s widens it now (`only_an_agreeing_clock_widens_the_allowance_for_overdue_expiry` in `crates/server/src/member/agreed_clock.rs`).
