# A power failure of a second needed `confirm-time`

**Found by** the independent tester of the fixes to time and scoring, a model. It was a regression of [the refusal to guess the time](guessed-time.md).

**Symptom.** After a reboot of a member and of the aggregators, with right clocks, the member stayed out of the verdicts.

**Cause.** `clock.json` was written every 60 s. Its age counts as unobserved time, of which 30 s are tolerated.

**Fix.** It is written every 10 s.

**Test.** A constant assertion in `crates/server/src/member/agreed_clock.rs` keeps the file's greatest age below the tolerance.
