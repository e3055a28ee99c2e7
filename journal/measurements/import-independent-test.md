# An independent test of the importer and of canonical forms

A tester who had not written the code, a model, wrote 644 inputs and compared dry runs with release 0.5.0. The fixes were made from these inputs, so the last column overstates what new inputs will get.

| Kind | Inputs | Failed before | After |
|---|---|---|---|
| A build, model or browser as the device | 200 | 129 | 10 |
| A wrapped device | 66 | 41 | 0 |
| A marker as the `report_id`, once or twice | 197 | 81 | 14 |
| Competing columns, with exit status 0 | 47 | 39 | 5 |
| A signed amount is rejected | 24 | 7 | 6 |
| An ordinary file that 0.5.0 read needs an option | 110 | 67 | 19 |

**Rules that need no list.** A statement repeats its own account, so any column of long numbers competes with such a column. A wrapper has brackets or quotes. A word among long IDs is no device.
Lists of models, markers and names did the rest. Rejecting every `report_id` without a digit among numbered ones would catch all markers, but also a bank's own names for cases, so it was not built.

**Large files.** The author's generated files had up to 40 rows. At 2,000 rows some random IDs look like words, and one stopped the whole import as a possible header. A value now counts as an ID if it has the length and alphabet
of 16 others. Of 168 generated files, 5 still need an option: four with a single ID of lower-case letters, and one with three numbers of different lengths.

**Still accepted.** Models that look like serial numbers (`TA-1234`); a user agent, which is a valid device; a single `0`, `NR` or `ditto` as an ID; a payer's `IBAN` beside a payee's phone, a second `IBAN`, or a constant `Account`;
and an ignored account beside `type` and `value` or `identifiers`.

**Still refused,** although 0.5.0 read them: a bare list of devices that are all words (`deviceA`), a word as the ID of several rows, and a second address under `owner`.
After the counts above, an end-to-end test failed on the device `first`. Without a competing column, words now stop an import only if they are listed or recur, which restored two layout tests.
The others that expect a stop or a rejection have a row of only words, or an amount that may be split, and were left so.

**Upgrades.** Clusters of 0.4.0 and 0.5.0, with one node for each member, imported six files with aliases, UDIDs, dropped cells and Java-form addresses at two members, which retracted opposite halves. After the upgrade,
no import with the same columns added a report: with an admin or `submit` token, with `--rebuild`, or after restoring an old or a new backup at another member. The sums of 16 respelled devices equaled their live reports.
A `submit` token has the rows with Java-form addresses rejected, as the manual says.

In an empty store, a row with both an alias and a Java-form address kept its spelling's ID, so 8 cases became 12 reports. It now gets the ID of its content.

**Other columns.** An old file without `report_id` that now stops got new IDs if the user chose other columns, which revived retracted cases. Adopting the former columns' ID would drop the payee that the new choice
is meant to report, and a retraction does not show whether the case was cleared or the misreading removed. At first only the error gave a procedure. The row is now rejected if the member has the ID of its reading by column names,
which is the only reading that a new stop can displace. That costs one lookup for each row of a file that has no IDs, and whose `--column` changes the identifiers. An ID from the row's raw bytes would hold under any options,
but not under a respelling or a new export of the same cases, and no release has stored one. So a change from one explicit mapping to another still gives new reports, like an edit.
