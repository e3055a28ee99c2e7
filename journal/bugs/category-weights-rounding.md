# Decimal weights that add up to a threshold gave a level too low

Found by an independent tester of scoring, a model. With weights of 0.7 and 0.1 and a threshold of 0.8, the level was 3 instead of 4, because that sum of `f64` values is below 0.8.

**Fix.** The scorer lowers a threshold to any sum of weights that is within a relative 1e-9 of it. Lowering every threshold would change the replicated settings of unaffected members too, and rebuild their standby tables.

**Cost.** For an affected member, the upgrade is a change of scorer once a majority of its nodes has it.

**Test.** `decimal_weights_that_add_up_to_a_threshold_reach_it`.
