# `screen` cleared a row whose flagged identifier was in an ignored column

**Found by** the independent tester of files, a model.

**How it showed.** After the advised `--column iban=payee_iban --column iban=iban`, a flagged `saved_iban` was `clear`, with exit status 0. So were a grouped card number under `payment_method`, a MAC address,
a sort code with its account, an IBAN in another key of an element, and an object at a mapped path.

**Cause.** A screening shared the import's rule that mapping a type chooses among its columns, and its need for a known column name. A sort code with an account number also matched the pattern of a date.

**Fix.** In a screening, no mapping excuses another column, and a type's layout identifies it under any name. The keys of elements are checked. An object at a mapped path makes its row invalid.

**Cost.** A screening with `--column iban=Payee` also needs `--column ignore=IBAN`, or a second mapping. National numbers without separators, under a name that says nothing, stay undetectable.

**Tests.** `a_mapping_hides_no_other_column_from_a_screening`, `a_screening_recognizes_an_identifier_by_its_layout`, `a_screening_checks_nested_keys`, `an_object_at_a_mapped_path_is_invalid`.
The open case is `known_issue_an_ungrouped_number_under_an_unlisted_name_is_not_screened`.
