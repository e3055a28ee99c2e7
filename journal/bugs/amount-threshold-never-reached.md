# An `amount` threshold above 10^14 was never reached

**Found by** a reader of the scoring code, a model.

**How it showed.** With the threshold `1e15`, even the largest amount stayed a level lower.

**Cause.** The index keeps an amount's number of digits in 4 bits, so 10^14 is the largest raw score.

**Fix.** Such a threshold is refused, with its key. Lowering it to 10^14 would give the level to smaller amounts than the member has asked for.

**Cost.** A node with such a threshold does not start. `inf` has its former effect, and the same replicated settings.

**Test.** `the_largest_amount_reaches_every_valid_finite_threshold`.
