# `--changes-since` listed an unchanged customer as new

**Found by** the independent tester of files, a model, before any release had the bug. It is fixed only in part.

**How it showed.** Only the `last_payment` of one flagged customer among 201 changed, and the row was listed as new.

**Cause.** Every column that rarely changes was part of a row's identity.

**Fix.** If a column can name customers, only such columns count. One of dates or decimal amounts, or with at most five distinct values and fewer than one in 20 rows, cannot.
The first version lacked the bound of five, and the independent tester of that fix, a model, showed that it omitted a flagged payee who had moved between two of 20 corporate customers
(`a_flagged_row_that_moves_to_another_of_a_few_customers_is_new`).

**Not fixed.** A rare change in a column of distinct texts, such as a note, looks like a new customer. Pairing rows that agree in any unique column would hide a new customer of an account with its own reference, which is worse.

**Cost.** A new customer is not listed if only a date, an amount or a column with few values tells them from the earlier one.

**Tests.** `a_rare_change_of_a_date_an_amount_or_a_state_makes_no_row_new`, `known_issue_a_rare_change_of_a_column_with_distinct_texts_makes_a_row_new`.
