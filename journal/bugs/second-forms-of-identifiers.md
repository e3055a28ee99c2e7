# Values that no report matches were `clear`

**Found by** the independent testers of inputs and of the clients, both models.

**How it showed.** `6591234567` in GB was an unassigned national number. An LEI had two pairs of check digits, and an account at Caixa three forms. `asXXXXao@okbank` was saved, and the API saved a build ID that `import` rejects. A phone number without `+55` was a CPF, although its row named the key's type.

**Cause.** Each was well-formed, and the list of device descriptions was in the importer.

**Fix.** All are invalid as new input, in the identifier crate. No canonical form changes, so stored reports need no new tokens and stay restorable. Padded tax IDs and irregular groups of account numbers are now accepted.

The rules for Caixa, LEIs, lower-case masks and ambiguous model codes were [undone](upgrade-unflags-saved-identifiers.md), and those parts are open again.

**Rejected.** Converting Caixa's forms: one without its operation code cannot be converted. Rejecting every CPF that is also a mobile number as a Pix key: that is about 7% of all CPFs.

**Cost.** `--device-pattern` no longer admits the name of a product or a browser. A national phone number without a trunk prefix needs one more match against the metadata.

**Tests.** `crates/identifier/tests/second_forms.rs`, `a_pix_key_that_its_row_calls_a_phone_number_is_no_cpf`.
