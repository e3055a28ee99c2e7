# The debug output of an accept held its seed

**Found by** the [security review](../measurements/security-review.md), by reading. No code printed an accept.

**Cause.** `Accept` derived `Debug`, which includes `zero_seed`. With that seed, shares of different ballots can be combined.

**Fix.** Its own `Debug` omits the field.

**Test.** `the_debug_output_of_an_accept_omits_its_zero_seed`.
