# An import saved `12.346` as 12,346.00, and `kr.500` as 0.50

**Found by** an independent tester of input formats, a model.

**How it showed.** Both exited with 0.

**Cause.** A reading with a fraction of the minor unit was dropped before the check for ambiguity. A currency's abbreviation was removed
without its dot.

**Fix.** Both readings count, whatever the currency's minor unit. A dot directly after an abbreviation is rejected. No accepted amount has a
new value.

**Cost.** `1,234`, and `1,250` in yen or in minor units, need `--decimal-separator`. Two unit tests that required the guess were changed.

**Tests.** `three_digits_after_one_separator_are_ambiguous_in_every_currency`, `the_dot_of_an_abbreviation_is_no_decimal_point`.
