# No column is ignored silently

**Problem.** Release 0.7.0 ignored a column unless its name or its values looked dangerous. Five rounds of testers, all models, each found files that passed: `screen --country GB` cleared a flagged Indian number whose
`dial_code` was in another column, and `import` flagged false positives and a building society's shared account. Each exited with 0. The guesses had 46 bug entries. A list of dangerous columns cannot be complete.

**Decision.** The list is inverted. A column is documented, harmless or mapped, or the command stops before it sends anything. An incomplete list of harmless names now costs a stop, and not a wrong verdict.

| Part | Rule | Reason |
|---|---|---|
| harmless columns | a whole name from a list, and every value must fit its kind | `payee` has names in one file and IBANs in another. Matching the last key of a path would accept an issue tracker's `status.name`. |
| the draft | suggestions are comments, and `"?"` is an error | An unedited draft cannot be run. |
| documented names in a draft | an `amount` of whole numbers, and an identifier beside an undecided column of numbers, are `"?"` too | In a card processor's export `amount` is in cents, and in a statement `IBAN` is the holder's. |
| `calling_code`, `roll_number`, `time_zone` | never read by name | A `timezone` may be a browser's, and reading it would change derived IDs. |
| filter | `keep` only | With a list of values to skip, a new or empty status would be imported. |
| a zone in a name or title | a stop, not a conversion | Converting would give a file that 0.7.0 imported new derived IDs. |
| `--changes-since` | `row_key`, or else all columns | The guess of volatile columns omitted a replaced customer. Now the only error is a false alarm, which `row_key` ends. |
| roll numbers | a new spelling of `uk_account`, with the word `roll` | It was invalid before, so no token changes. Without the word, stray text after an account would become another identifier. |
| a changing file | each block of 256 KiB is compared with its hash from the first pass | The modification time misses writes through `mmap`, and NFS caches it. |

## Options

| Option | Result |
|---|---|
| The design review's: `--dry-run` writes the mapping, and the guesses become its defaults | A default that the user does not read is the same silent misread. Rejected. |
| A column with one value, or none, is harmless | Wrong for a file of only false positives, and for an empty `Counterparty IBAN` beside the holder's `IBAN`. Rejected. |
| No status is ever understood | The first version. It stopped at a shop's export of voided orders, and at a list whose rows are all `confirmed`. A status now passes if each report has one of a few affirmative values. |
| Read `FILE.mapping.toml` without the option | A stale file beside a new export would decide silently. Rejected. |
| Also delete the search for the header, and the checks of damaged rows and of words as devices | The review counted them among its 2,724 lines. They only reject rows or stop, and about 50 tests of totals, titles and shifted cells depend on them. Without them each device list with IDs such as `4711` or `dev1` needs `--device-pattern`. Kept. |

**A wrong guess.** The first version rejected Caixa's short forms and the LEI check digits 00 and 01. An existing test showed that this had been [tried and undone](../bugs/upgrade-unflags-saved-identifiers.md).
