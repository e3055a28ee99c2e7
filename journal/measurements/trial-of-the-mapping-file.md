# A trial of the mapping file with new layouts

The independent tester of files, a model, wrote 40 files and their right results from the manual alone, at commit b9aba594. The layouts imitate from memory the exports of core banking, card,
CRM, payroll, ERP, Pix, UPI, threat feeds, SQL clients, Excel in four locales, and nested JSON. The results are model-labelled. At each stop the tester did what the message said, imported the file into a cluster of 4 members,
and queried every identifier that had to be flagged or clear. After reading the code, it added 18 variations with `--dry-run`. The fixes were written for these files, so they are no independent check of the fixes.

**The first attempt failed.** No undocumented column got through, but rows that change what other rows mean did.

| kind | files | what happened | now |
|---|---|---|---|
| A second header row: below the header, in a file of two columns, or with a blank row, a digit or a colon | 2, and 3 variations | The payer was flagged, mostly with exit status 0. | The identifier and amount columns need a decision. |
| `keep`, with the status only in a report's first row | 1 | The other identifiers were dropped, with status 0. | The report is rejected. |
| `keep` on a key that some elements of an array lack | 1 | One element decided for all. | The row is rejected. |
| `keep` on a role in an array | 1 | The advice, to list the other values too, would have flagged the payer. | It names `identifier_role`. |
| A second section, `Cleared after review` | 1 | Its title was rejected, and its rows only if one was adjacent to it. | The import stops. |
| A list without a header whose first device has only letters | 1 | Following the message lost that device. | The message names `has_header = false`. |
| `Data/Hora (Brasília)` | 1 | The times were read as UTC. | A draft asks for the zone of any undecided time without an offset. |
| `Amount (¢)` | 1 variation | 100 times the amount. | It needs a decision. |
| Windows-1252 or Shift JIS | 3 | The draft had unreadable names, and nothing named `--encoding`. | The stop, a filter and a rejected value name it. |
| A mapping in UTF-16 or Windows-1252, or with `Ignore` | 3 mappings | `cannot access`, or an unknown field. | UTF-16 and `Ignore` are read, and the other is told to be UTF-8. |
| A numeric currency, a feed's type names, indented JSON, an unnamed last column | 4 | The message had no remedy. | It has one. |
| Suggestions | 3 | `email` for Pix keys, `uk_account` for any 14 digits, `country` for calling codes. | Corrected. |

These held: identifiers and statuses under `customer`, `notes`, `name` and `comment`, also first in row 1,501; a late key in a stream; a read-only directory; a mapping with CRLF or a byte-order mark;
`--changes-since` with and without `row_key`.

After the fixes, 22 of the files were imported and queried again. 19 gave the right flags. The other three flagged nothing wrong, and need an edit that was not made: of the `TRL` record, the empty status and the second section.
A suspension of 0.7.0 on a converted LEI and on an account at Caixa [now outlasts the upgrade](../bugs/second-forms-of-identifiers.md) of a real cluster.

**Left as it is.** Salesforce's five footer lines are rejected with a cause about line breaks, and a `TRL` record rejects the row before it. An empty role means `suspect`. A section's title is not noticed if it is a comment,
and only rejected if it has neither an empty line above it nor a header below it. `Amount (€)` is not compared with the currency.

**The replaced tests.** Each stop test names its column or replaces a message of equal precision, and the volatile-column tests keep their data and results. `assert_lines` and `read_values` had become weaker:
they also ignored a documented column at which the command wrongly stopped. They now fail at one. Assertions that an unknown column needs no option were removed with the guesses that they tested.
The known issue of Caixa keeps the form that is still open, and the two that are fixed have a passing test.
