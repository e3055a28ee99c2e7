# An ignored column of identifiers was not recognized

**Found by** the independent tester of the clients, a model.

**How it showed.** A flagged identifier was `clear` in a column of phone numbers with dots, in a list with `|`, beside `type` and `value`, beside a mapped column, or in `CPF/CNPJ` beside `email`. `import` reported a payer's `IBAN` beside an ignored `Payee phone`.

**Cause.** The check knew fewer spellings than the normalizer, and looked only for the type of a column that was read by its name.

**Fix.** It splits any list, and covers the types of `value`. A screening stops at an ignored column of any type, since it may have the flagged identifier. An import must not read a victim's, so it stops only at the same type, at a payee's column, or at a name such as `CPF/CNPJ`.

**Rejected.** Screening such a column unasked: it spends budget, and shows other members tokens that the user did not choose.

**Cost.** A screening of a file with further identifiers needs one `--column` for each such column.

**Tests.** `a_second_column_is_found_in_any_form_and_beside_any_layout`, `a_screening_ignores_no_kind_of_identifier_unasked`.
