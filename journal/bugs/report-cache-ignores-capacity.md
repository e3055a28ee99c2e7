# The cache of report tokens ignored `token_cache_capacity`

**Found by** an independent tester of the store, a model.

**Symptom.** With a capacity of 0, a node still cached the tokens of 1,024 reported identifiers.

**Cause.** Reports have a cache of their own, whose capacity was a constant.

**Fix.** The setting limits that cache too.

**Test.** `token_cache_capacity_of_zero_disables_every_cache`.
