# Values that no report matches were `clear`

**Found by** the independent testers of inputs and of the clients, both models.

**How it showed.** `6591234567` in GB was an unassigned national number. An LEI had two pairs of check digits, and an account at Caixa three forms. `asXXXXao@okbank` was saved, and the API saved a build ID that `import` rejects. A phone number without `+55` was a CPF, although its row named the key's type.

**Cause.** Each was well-formed, and the list of device descriptions was in the importer.

**Fix.** All are invalid as new input, in the identifier crate. No canonical form changes, so stored reports need no new tokens and stay restorable. Padded tax IDs and irregular groups of account numbers are now accepted.

The rules for Caixa, LEIs, lower-case masks and ambiguous model codes were [undone](upgrade-unflags-saved-identifiers.md), and those parts were open in 0.7.0.

Normalization version 4 then converted the LEI's check digits, and Caixa's forms with an operation or product code, by the existing migration of aliases. The list of Caixa's codes is from memory and was not checked against its documents; an unlisted one stays another identifier.
It costs each store of 0.6.0 or 0.7.0 one scan at the upgrade, during which its member does not count.

**Disputes.** A dispute is stored under its token, so the conversion at first ended its suspension. The independent tester of files, a model, reproduced that with a cluster of 0.7.0: a suspended LEI and a suspended account at Caixa were `clear` before the upgrade and `suspicious` after it, their disputes listed no report, and a suspended email address stayed `clear`.
The log entry that retokenizes a report now also merges its disputes with the new token. A merge moves a dispute only if one of its reports has the new token instead of the old one, so an older backup cannot move it back.
A new operation would have changed the log's format, and followed backups would have needed their own rule. Upholding, deleting and merging the dispute again would have put a false `uphold` in the write copies.

**Still open.** `restore` and `import --rebuild` convert the identifiers in the client, so an empty store never sees the old token and cannot move a dispute of 0.7.0. Nor can it move one that arrives after the upgrade. Evaluating the former spellings of each converted identifier would give that token.

**Rejected.** Converting Caixa's forms: one without its operation code cannot be converted. Rejecting every CPF that is also a mobile number as a Pix key: that is about 7% of all CPFs.

**What is left to try,** on paper:

| value | option | why it was not built |
|---|---|---|
| Caixa | Normalization version 4 converts the form with an operation code. | It is the only fix that keeps saved reports matched. Every store scans its reports at the upgrade, [without counting meanwhile](../design/one-canonical-form.md), and the form without the code still misses. |
| Caixa | Reject the other forms only in new reports. | Queries in those forms stay `clear`, and two members that both use one would no longer match. |
| Caixa | Run the query, and turn only its `clear` into an error. | A payment to any unreported account in that form would get no verdict. A warning beside the verdict needs a new field in the API and the clients. |
| LEI | Map 00, 01 and 99 to 97, 98 and 02. | It needs version 4 too. A registry issues one pair for each prefix, so the other is a wrong value that passes the checksum, like 1 in 97 of all errors in two digits. |
| Mask in lower case | Reject a run of four x. | `asxxxxao@example.org` is a mailbox that anybody can register, and its own canonical form. A fraudster could choose one that no member can report, and saved reports of such addresses would no longer match. |

**Cost.** `--device-pattern` no longer admits the name of a product or a browser. A national phone number without a trunk prefix needs one more match against the metadata.

**Tests.** `crates/identifier/tests/second_forms.rs`, `a_pix_key_that_its_row_calls_a_phone_number_is_no_cpf`.
