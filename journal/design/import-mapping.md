# One mapping for each imported file

The rule for columns was replaced by [the mapping file](import-mapping-file.md). Those for the header and devices still hold.

**Problem.** With `IBAN` beside `Counterparty IBAN`, release 0.5.0 reported the payer, left the payee `clear`, and exited with 0. With `device` beside `device_fingerprint`, it reported `Firefox`.
It also ranked header rows and took the best, and had a separate rule for each kind of text that testers had got into a device column: totals, footers, names and unknown headers.

**Decision.** The importer determines one delimiter, header, set of columns and device format before it sends anything. Where the file allows several, it stops, and names them and the option that chooses.

| Part | Rule |
|---|---|
| header | A row that names a field is a candidate, unless it is data under an earlier one. A candidate without rows is a title. Two with rows stop the import. |
| columns | A column that is read only because of its name is ambiguous if over a third of the first 100 values of an ignored column are of its type. The values are taken from the whole file, JSON included. |
| devices | One function tells IDs from words, counts and dates. Such text needs evidence: the format of the file's other devices, quotes, or a checked cell in its row. `--device-pattern` replaces the inference. |

## Options

| Option | Result |
|---|---|
| A fixed list of device formats, equal cell counts, and a required `report_id` | Much less code, but ordinary IDs such as `d-17`, rows without their empty last cells, and files without IDs would all need options. Rejected. |
| Find competing columns by name | Misses `Tegenrekening` and `To`, and stops at `email_verified`. Names are used only where content cannot decide: bare account numbers, bank codes, phone numbers and devices. |
| Stop at every second column of the type | The first version. It refused `Account,IBAN` with the holder's account in every row, and would refuse `victim_iban`. |
| Exempt any column with one repeated value | Wrong when many victims pay one mule. The exemption also needs a holder's name, so an unknown name stops the import. |
| Never accept a number of under 6 digits without a pattern | Rejected lists of terminals such as `4711`. The first device now sets a length of 4 or more, since a total is never first. A short list of labels stays for totals of that length. |
| Reject builds and models in the API too | A payment's query would get 422 where 0.5.0 answered. Only `import` rejects them. Wrappers are invalid everywhere, since a wrapped query is a false `clear`. |

The row checks shrank, but the checks of columns, models and references are new, so the reader as a whole did not. The design's estimate of 1,200 fewer lines assumed the first option.

## Checks

306 generated valid files (17 formats of IDs, 6 layouts, 1 to 40 rows, random titles and delimiters) were read by both releases before the last two fixes. Both read 239 whole, only the new one 24, and only 0.5.0 25.
Of those 25, 15 had devices such as `Device 1`, which now need a pattern. Most others were files of up to three rows whose random IDs look like words. They also showed a bug, now fixed: a title took rows from below the header.
251 respellings of four samples fell into the same classes as under 0.5.0, with no silent misreading.

## Limits

The independent reviewer of the design, a model, checked that these have identical bytes with opposite meanings: a truncated phone number that is assigned too, a shift of every row by text in the devices' format,
`Ann,Front-Desk,C-17`, a total in the devices' format, and an unquoted device that ends like a rounded number.
It also asked for tests of a column that is empty for thousands of rows, and of three competing columns; both pass.

Model codes and no-reference markers are lists, and so incomplete. An unlisted model is caught if a column of real IDs is named like a device's, and an unlisted marker if several rows share it.
