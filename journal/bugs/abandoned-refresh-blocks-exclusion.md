# An abandoned refresh blocked a later one with `--exclude`

**Found by** an independent tester of set-up, a model, in 0.4.0.

**Symptom.** `manifest draft --replace-aggregator` failed, and blamed an aggregator that had done nothing wrong.

**Cause.** The participants were read from the first outcome file, which was the excluded aggregator's from the abandoned refresh.

**Fix.** Each outcome is tried, and the one that all of its participants have signed is used. They are a majority, so there is at most one.

**Test.** `outcome_of_an_abandoned_refresh_does_not_block_one_that_excludes_its_sender` in `crates/setup/tests/steps/refresh.rs`.
