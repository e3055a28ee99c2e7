# `screen` ignored a single address, and took tax numbers for phone numbers

This describes 0.7.0. [The mapping file](../design/import-mapping-file.md) has since replaced these guesses, and closed all cases below but the last.

**Found by** independent testers of files, all models.

| how it showed | cause | fix | test |
|---|---|---|---|
| One email address among 5,000 names in an ignored column was not screened, and the exit status was 0. | Only IBANs were looked for in every row; other types needed a third of a sample. | Any cell that is an address stops a screening, unless it repeats its row's, or the column has notes or staff. | `a_screening_notices_one_address_among_many_names` |
| Accounts under `ABA,DDA` or `ISPB,Agencia,Conta` were ignored too. | `DDA` and `ISPB` were unknown names. | They stop a screening, as `routing` beside `account` does. | `a_screening_notices_an_account_in_the_columns_of_its_country` |
| With `--country`, a column `Tax number` with `612 345 678` stopped a screening. | The groups are those of a valid phone number. | A column whose whole name is that of a tax or company number has no national phone numbers. `VAT contact` still does. | `a_column_that_is_named_for_tax_numbers_has_no_phone_numbers` |

The first list of such names had `TFN`, which also abbreviates "telephone" in Swedish. The independent tester of this fix, a model, got a wrong `clear` from it. It is removed, and so is `ABN`, which can abbreviate "subscriber".

**Cost.** A screening whose ignored column has a stray address now needs `--column ignore=NAME`.

## What stays open

Under a name that says nothing, only the values can decide. Of 1,000 random numbers without separators, `import --dry-run --country` accepts these as phone numbers:

| digits | BR | DE | FR | GB | US |
|---|---|---|---|---|---|
| 8 | 1 | 752 | 0 | 0 | 0 |
| 9 | 2 | 781 | 1,000 | 0 | 0 |
| 10 | 964 | 958 | 0 | 912 | 844 |

| case | why no rule was added |
|---|---|
| Numbers without separators | Most columns of customer or order numbers of that length would stop a screening. |
| One phone number among names | So would any column of references, for its one value that happens to be valid. |
| Grouped tax numbers under another name | They have the same bytes as phone numbers. Stopping asks for an option; not stopping could clear a flagged row. |
| Device IDs | A UUID or a hash is also the usual ID of a transaction. |
| A code such as `V` or `2` for victims | It is also a status or a priority. |
| One address among names, in an import | An ignored column flags nobody wrongly, and an import must not report a column that may be a victim's. |
| Only words as devices, as in `deviceA` | A list of analysts or of [totals](import-total-in-another-language.md) has that form. Its rejection names the option, whereas a saved word flags unrelated queries. |

The tests are the `known_issue_` ones in `crates/import/tests/layouts`.
