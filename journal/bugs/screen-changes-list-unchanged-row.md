# `--changes-since` listed an unchanged customer as new, and then omitted new ones

This describes 0.7.0. The `row_key` of [the mapping file](../design/import-mapping-file.md) has since replaced the guess.

**Found by** the independent tester of files, a model, and the omissions by a [review](../measurements/review-of-open-bugs-in-0.7.0.md), before any release had this comparison. It is fixed only in part.

**How it showed.** Only the `last_payment` of one flagged customer among 201 changed, and the row was listed as new.

**Cause.** A file does not say which columns identify a customer, so every column that rarely changes was part of a row's identity.

**A fix that was undone.** If a column could name customers, those of dates, of decimal amounts or with few values did not count. That traded a false alarm for a missed flag:
it omitted a namesake with another date of birth, or at another branch. Reading the code showed two more omissions. The customers' own column counted as volatile once two customers,
and over 2% of all, were replaced. And only 16 columns were compared.

**Fix.** A row is listed when in doubt. Every column counts, unless it has changed in at least two rows and is clearly volatile: the same change in all rows,
dates or decimal amounts that changed in over 2% of the rows, or anything that changed in most of at least 20 rows.

**Cost.** The first false alarm is back. A flagged row is also listed if a state or a whole-number balance has changed in it, and not in most rows. Each flagged row takes 8 bytes for every column.

**Not fixed.** Both errors remain, since a customer who replaces another gives the same two files as an edited cell.

- A rare change of a note, a date, an amount or a state looks like a new customer. Pairing rows that agree in any unique column would hide a new customer of an account with its own reference, which is worse.
- A customer who replaces another is omitted if only a volatile or a renamed column tells them apart, as when most customers of a file are replaced and keep their identifiers.
  Counting those columns would list every flagged row of a file with an export date or row numbers. An additional customer is always listed.

**Tests.** These failed before the fix: `a_customer_who_differs_only_in_a_date_an_amount_or_a_state_is_new`, `a_customer_is_new_although_other_customers_were_replaced_too` and `the_last_of_many_columns_tells_customers_apart`.
`an_export_date_a_balance_or_a_row_number_makes_no_row_new` bounds the false alarms. The test of the undone fix is now an expected failure, one of three `known_issue_` tests in `crates/import/tests/screening.rs`.
