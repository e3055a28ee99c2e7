# A UDID in another letter case, or an IMEI with commas, was `clear`

**Found by** an independent tester of input formats, a model, in 0.4.0.

**How it showed.** A reported `00008030-001A2B3C4D5E802E` was `clear` in lower case or without its hyphen. So were `352,099,001,761,481`,
`00.00.5E.00.53.01` and a UUID with spaces.

**Cause.** A value with separators was kept as written, unless it had one of a few exact layouts.

**Fix.** No canonical form changes.

| Option | Result |
|---|---|
| Normalization version 3 | rejected: until all members have upgraded, a query in the reported spelling would miss the report. Version 2 avoided that only by an outage |
| Query every form | rejected: a query has 8 identifiers, and the sums of two forms cannot be combined |
| Refuse all spellings but one | chosen for the unusual ones, and for mixed case; tools print UDIDs in three ordinary forms |
| Save a report under every accepted form | chosen for the others; it also serves queriers of 0.4.0 |

The other forms follow the reported ones among the stored identifiers, so the store's format, search and scoring are unchanged, and the API
leaves them out. A node of 0.4.0 would take such a report for a conflict with its retry, so they are not saved while one is connected. Once none
is, the leader scans the reports and adds what is missing, which also gives a saved unusual spelling its usual form. The member serves meanwhile.
The mark that ends the scans is a local file: a node of 0.4.0 never becomes ready on a replicated version above 2.

**Cost.** A reported UDID takes three evaluations of the quota, and another hexadecimal ID with separators two. Each node scans the reports once, when it
first leads. Until a member has upgraded and scanned, its reports match only the reported form.

**Tests.** `crates/identifier/tests/equivalents.rs`, `a_saved_device_matches_its_other_forms_once_its_member_is_upgraded`.
