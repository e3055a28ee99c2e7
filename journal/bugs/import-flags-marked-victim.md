# `import` flagged a victim that the file marked

**Found by** the independent tester of files, a model.

**How it showed.** With exit status 0, a victim was flagged under `Fraud Victim`, `victim_flag` = `Y`, `is_victim` = `1.0`, an element's `"party": "victim"` or `"role": "non_suspect"`.
A `role` in one element hid the row-level `role` of every other row, and one `report_level` hid every `level`.

**Cause.** Victims were matched by whole values and suspects by substrings. The keys of elements were not sampled. A field that was read anywhere in the file disabled the check for all of it.

**Fix.** Labels are compared word by word, and a victim or a negation takes precedence. Every ignored column and key is checked, over all rows that are not already read as a victim's.
An element's key can be mapped by its path. `level` beside `report_level` stops the import.

**Cost.** A column with the value `victim` needs `--column ignore=NAME`, unless its name describes the case, as `source` does. A role in a code or an unlisted language stays undetectable.

**Tests.** `crates/import/tests/layouts/roles.rs`.

The independent tester of this fix, a model, found that `contact_role`, `Contact Type`, `resource_role` and `originator_role` passed as attributes of the case, since `contact`, `source` and `origin`
matched within any name. They now match only as such an attribute, and those names are cases of the same test.
