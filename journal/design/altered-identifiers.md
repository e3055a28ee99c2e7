# Identifiers that an upstream system altered

## Problem

Eleven sample exports imported with exit status 0 and a wrong result. In eight, the saved token belonged to no real
identifier (a doubled calling code, two IMEIs in a cell, `_x000D_`), so the real one stayed `clear`. In three, text that
identifies nobody was flagged (`System.Object[]`, `r***@`, a footer).

## Repair or reject

| Option | Result |
|---|---|
| Repair the value | rejected: it changes the token of an accepted value, which needs a new query protocol and an outage |
| Repair in the import only | rejected: a query with the same spelling would miss the report |
| Reject new input, in `Rules::Current` (chosen) | no token changes, and `Rules::Stored` still reads what was saved |

A rejection turns the retry of a decided query into a 422, or into a conflict under `skip_invalid`. So `Rules::Release0_3`
keeps the earlier acceptance, and the gateway submits that reading as `is_retry_only`.

Java's `host/address` and zero dates were rejected before, so accepting them changes no token. But without a `report_id`, such an
address now enters the derived ID, so a row that 0.3.0 had saved under `--skip-invalid` counted again.

| Option | Result |
|---|---|
| Leave the address out of the ID | rejected: the row conflicts with its saved part, and rows that differ only in the address conflict with each other |
| Always save the address as a report of its own | rejected: the plain spelling of the same row would count again |
| Look the former ID up, and save only what that report lacks (chosen) | one read for each such row |

## Not rejecting real identifiers

Any text may be a device fingerprint, so each rule needs a known marker or a part in a standard format.

| Rule considered | Why it was narrowed |
|---|---|
| a comma or a space means several IDs | user agents, `iPhone14,2` and VMware's serial numbers have them |
| any `_xHHHH_` | about 1 in 500,000 Base64url IDs of 43 characters has one, by calculation; only Latin-1 and invisible characters count |
| any `0x` prefix | wallet addresses have it; only the lengths of MAC addresses, UUIDs and hashes count |
| any `%` and two hexadecimal digits | `sale%50off@` and `user%de.example@` are valid; an encoder escapes no ASCII letter |
| words are no device | `front desk kiosk` may be one; only an import rejects words, in a row that has nothing else |
| a national number that starts with its calling code | `+49 491`, `+55 55` and `+39 393` are real prefixes; the remainder must be an assigned number too |
| a space after a complete number starts another | `01 40400 12340` is a switchboard and an extension; the first number needs 7 national digits and both groups 5, unless the second has a trunk prefix |
| two words with digits are two IDs | `SM-G991B R58M123ABCD` is a model and a serial number; the parts must resemble each other |

| Measurement | Result |
|---|---|
| 2,000,000 random IDs each in Base64, Base64url, base 36 and hexadecimal | none rejected |
| 31,108 random valid numbers that start with their own calling code, over all countries and lengths | 27 rejected, all with 11 to 13 national digits, in Germany, Indonesia and Kosovo |
| 97,844 random valid numbers of 20 calling codes, in the library's international format | 1 rejected as two numbers, with 13 national digits in Austria |
| 24 example numbers outside +1 that were accepted with a doubled code | 4 still are, because both readings are assigned |

These cannot be told from one value: a second number of up to four digits or after a hyphen, numbers in pairs of digits, and short IDs that
differ in both prefix and length.
