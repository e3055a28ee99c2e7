# Category labels that differ in punctuation got one category

**Found by** an independent tester of the operator's tools, a model, and an independent tester of input formats, a model.

**How it showed.** With the labels `1.1` and `11`, all rows got the first one's category.

**Cause.** Labels and `--column` names were compared by letters and digits only, and the first match won.

**Fix.** An exact match wins, labels keep punctuation that does not separate words, and a tie is refused. A derived ID still hashes the
first similar label's category, so a rerun conflicts instead of counting twice.

**Tests.** `names_that_differ_in_punctuation_are_told_apart`, `a_row_that_was_misread_keeps_its_derived_id`.
