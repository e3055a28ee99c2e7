# A lost file of a ceremony could not be repeated after `finish`

**Found by** an independent tester of set-up, a model, in 0.4.0.

**Symptom.** One aggregator finished, and its round 2 file was lost before the others had read it. Repeating the round failed, and all had to reset.

**Cause.** `finish` deletes the secret state from which the rounds are computed. A refresh had the same mistake in all three steps.

**Fix.** The organization directory keeps a copy of each signed message, which is public anyway. After `finish`, a repeated step publishes that
copy if the exchange lacks the file. Keeping the state instead would have kept the secret polynomial.

**Test.** `lost_files_of_a_finished_ceremony_or_refresh_are_published_again` in `crates/setup/tests/steps/refresh.rs`.

**A regression, and its fix.** The independent tester of the fix, a model, emptied the exchange to start a new refresh, and `round1` published the old one.
It now restores its file only while another participant's shows the same refresh
(`a_new_refresh_is_refused_while_a_share_is_staged_although_the_exchange_is_emptied`).
