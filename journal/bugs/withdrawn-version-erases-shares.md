# Withdrawing an accepted version with a refresh left no usable key share

**Found by** an independent tester of membership changes, a model, in 0.4.0.

**Symptom.** A version with `--refresh-shares` was accepted, missed its start time and was deleted as the manual says. A replacement with
the refresh could not be signed. One without it could, and then no aggregator could generate a node.

**Cause.** `manifest accept` replaces the old share with the staged one. `manifest sign` required the staged file for a refresh, and did not
look at the share otherwise.

**Fix.** `manifest sign` recognizes a share that belongs to the refresh after the previous version. It accepts that in place of the
staged file, and refuses a version that omits the refresh.

**Rejected.** Keeping the old share until the version is published would undo the erasure for which a refresh is run, and the organization
directory cannot tell when a version has been published.

**Test.** `accepted_refresh_that_is_withdrawn_must_be_in_the_replacement` in `crates/setup/tests/steps/refresh.rs`.
