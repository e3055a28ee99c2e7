# An import saved 1250 `GBp` as £1,250.00

**Found by** an independent tester of files, a model.

**Cause.** Currency codes were converted to upper case. Market data writes `GBp` for pence and `USd` for cents, so such a loss was 100 times too high. No verdict depends on it.

**Fix.** A row with `amount` is rejected if only the last letter of its currency is in lower case. The cause names `amount_minor`, with which the same number is right and stays accepted.

**Cost.** A row that an earlier release saved stays a duplicate, with its amount, until it is amended.

**Test.** `an_amount_in_pence_is_rejected_unless_its_row_is_saved`, which fails without the fix.
