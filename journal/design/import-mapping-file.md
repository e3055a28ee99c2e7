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

A second one: the first draft had `"ignore"` for each harmless column. That would have ended the check of its values, so a status that is `confirmed` today and `cleared` tomorrow would have passed. Those columns are now comments.

## Size

The six files of column guesses (1,219 lines), the guess of volatile columns and the check of shifted device IDs are gone. The mapping file, its draft, the harmless names and the search for a table without known names are new.
So `src/read` grew from 7,001 to 7,608 lines; the review's saving was not reached.

## Checks

- 300 generated files (CSV and JSON Lines, 1 to 3 of 7 types, aliases, roles, time zones) gave the same 9,000 reports and derived IDs under 0.7.0, under `--column`, and under `--mapping`.
- Of 184 respellings of three samples, 120 gave the expected result, 57 were rejected, and 7 differed as their change requires. Release 0.7.0 had 117; the other three lack the amount in one row of a report.
- A cluster of 0.7.0 with an LEI and an account at Caixa in their second forms was restarted under normalization version 4. Both forms were flagged, and a rerun and a restore of the old backup saved nothing new.

Old and new alternated three times, on a shared machine with a load of 60 to 200 on 32 cores, so only CPU time is given: that of the command, in seconds. A row has two identifiers and three harmless columns.

| Run | 0.7.0 | With the mapping file |
|---|---|---|
| `import --dry-run`, 10 rows | 0.03, 0.02, 0.02 | 0.02, 0.02, 0.02 |
| `import --dry-run`, 1,000,000 CSV rows | 10.1, 10.9, 10.3 | 13.3, 12.3, 8.6 |
| the same as JSON Lines | 32.0, 30.3, 30.4 | 32.7, 32.7, 31.5 |
| `import`, 200,000 CSV rows | 2.2, 2.6, 2.3 | 2.9, 2.7, 3.0 |
| `screen`, the same file | 7.7, 8.8, 7.8 | 9.5, 9.3, 8.7 |

The medians are 7 to 28% higher. Every value of a harmless column is now checked, and each pass hashes the file; the two were not measured apart. The runs predate the check for verdicts in notes, which adds a pattern match to each such value.
The commands' wall times overlapped: 7.0 to 10.8 s against 6.0 to 7.0 s for `import`, and 27 to 38 s against 29 to 40 s for `screen`.
