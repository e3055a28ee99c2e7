# Some valid devices are rejected

**Found by** independent testers, all models. Each rejection names its remedy.

| Value | Cause | What accepting it would do |
|---|---|---|
| `Acc-12345678` | `Acc` is hexadecimal, in mixed case | A report of `ACC-12345678` is saved only in upper and lower case, so this form would be `clear`. A third form needs a migration of every store. |
| `Bo,Pixel7` among IDs | [a row of only words](import-misplaced-devices.md) | A second header such as `Owner,Handset2` would be saved. |
| `8812345678901230000` in a CSV export of 0.4.0 | it may be rounded | That release wrote no quotes, so the export has the same text after a spreadsheet has rounded the device. |

An expiry of `01/01/70` is no bug: it is the zero date 1970-01-01, as in 0.4.0.

The last two are [limits of the importer](../design/import-mapping.md). The first is valid since normalization version 3.
