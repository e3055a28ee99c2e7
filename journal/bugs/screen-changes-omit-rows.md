# `--changes-since` omitted a new customer of a flagged account

**Found by** the independent tester of the clients, a model.

**How it showed.** A new row was no change if an earlier row had the same identifiers. All rows without a valid identifier shared one key too. A result that a spreadsheet had saved with `;` was refused, and a result lost its input's byte-order mark.

**Cause.** The earlier result was a map from a key to one state.

**Fix.** Rows of one key are counted, and told apart by the other columns that are not volatile, which 1,000 keys of both results show. The key is unchanged, so results of 0.6.0 still compare.

**Rejected.** Counts alone miss a customer who replaces another. All columns would list every flagged row whose balance has changed.

**Cost.** One more pass over the result. A flagged row can be [listed as new](screen-changes-list-unchanged-row.md) if a column that rarely changes has changed in it.

**Tests.** `rows_with_one_key_are_told_apart_by_their_stable_columns`, `a_result_keeps_the_byte_order_mark_and_may_be_saved_by_a_spreadsheet`.
