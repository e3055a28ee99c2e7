# Stricter rules left saved reports unmatched

**Found by** the independent tester of files, a model, before any release had these rules.

**How it showed.** Release 0.6.0 saved `xx1990@163.com`, `xx786@ybl` and an account at Caixa with its operation code. After the upgrade their queries and disputes got 422, and the form that the error asked for was `clear`.

**Cause.** The [rules against second forms](second-forms-of-identifiers.md) rejected canonical forms of real identifiers, and queries have the rules of new reports.

**Fix.** A new rule may reject a spelling, or a value that is no identifier, but not the canonical form of a real one. Each rule was checked against that:

| Rule | Result |
|---|---|
| Caixa only in the form of Pix | Undone. Converting needs a new normalization version, and cannot supply a missing operation code. |
| LEI check digits 00, 01, 99 | Undone: a Czech registry has issued LEIs with 00 and 01. |
| X in an address | Only upper-case X among lower-case letters, whose lower-case spelling stays valid, and a mobile number with x as a UPI name. |
| Builds and models | Those whose form an ID can have, such as `TA-1234` or `12.4.17`, are rejected only in files without `--device-pattern`, as in 0.6.0. |
| Two short device IDs | The same, since a composite key has that form. |
| Product names, remains of syntax, `##` in an address, `XXX` in an IFSC | Kept: these are no identifiers. |
| A foreign number without `+` | Kept: the saved number can be queried with `+`. |

**Cost.** The undone rules' bugs are open again. They need two spellings or a damaged value, while the new bug hid reports from the very value that was reported.

**Tests.** `a_real_identifier_that_release_0_6_0_saved_can_be_queried`. The open bugs are in `crates/identifier/tests/known_issues.rs`.
