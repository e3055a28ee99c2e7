# Identifiers for Brazil, India and Australia, and the LEI

**Problem.** A trial as a bank got 422 for tax numbers, LEIs and UPI addresses, and a tax number that was sent as a `device` was `clear` in another spelling.

| question | chosen | rejected |
|---|---|---|
| a Pix key | It takes the type of its content: a CPF key is a `cpf`. | A type of its own: a report on a phone number would miss the same number as a key. |
| a Pix key of 11 digits | a CPF, as Pix defines it | Guessing between a CPF and a phone number by the check digits: one phone number in a hundred passes them. |
| `ACCOUNT@IFSC.ifsc.npci` | the `in_account` that it names | a separate `upi` token for the same account |
| an Indian account | The whole IFSC is part of it. | Only the bank's prefix: cooperative banks share their sponsor's. |
| a Brazilian bank | its 8-digit ISPB | Accepting the 3-digit code too needs a table that changes, or gives one account two tokens. |

Only new types were added, so no stored token changed. `crates/identifier/README.md` has the accepted spellings.
