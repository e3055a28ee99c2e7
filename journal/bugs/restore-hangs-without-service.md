# `restore` never ended while the scoring service was down

**Found** by the independent tester of restores, a model: no output and no exit for 270 s, also with release 0.6.0.

**Cause.** The command waits while the sweep advances, and took any rise of `applied_index` for that. Its own retries raise it.

**Fix.** The status has `store.sweep_position`. The command waits only while that or a count of the scoring changes between two series of retries, and otherwise fails with the advice to run `accept-loss`.
`unscored_count` alone would not do: on old disks it stays 0 during the sweep.

**Cost.** A service that scores nothing during one series of retries ends the command.

**Test.** `a_refused_identifier_does_not_end_the_wait_for_an_advancing_sweep`.
