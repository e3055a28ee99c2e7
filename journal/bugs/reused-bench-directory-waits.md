# A benchmark in a reused directory waited for a minute

**Found by** a model, while running benchmarks.

**Symptom.** In a second `nilhaven bench --dir D`, the nodes were ready after 61 s instead of 2.5 s.

**Cause.** The benchmark empties every data directory, but kept the members' saved openings. Those rightly showed that the aggregators had [lost values](unnoticed-loss-of-values.md).

**Fix.** It deletes them too.

**Test.** `reused_directory_starts_from_the_same_history_and_runs_several_rates` now checks an aggregator's log.
