# Category labels that differ in punctuation got one category

**Found by** an independent tester of the operator's tools, a model, and an independent tester of input formats, a model.

**How it showed.** With the labels `1.1` and `11`, all rows got the first one's category.

**Cause.** Labels and `--column` names were compared by letters and digits only, and the first match won.

**Fix.** An exact match wins, labels keep punctuation that does not separate words, and a tie is refused. For derived IDs, see
[the regressions](import-regressions.md).

**Tests.** `names_that_differ_in_punctuation_are_told_apart`, `a_row_that_was_misread_has_the_id_of_its_content_and_lists_its_former_id`.
