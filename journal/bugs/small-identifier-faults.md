# Joined, masked and decorated identifiers were read as other ones

**Found by** an independent tester of input, a model, in 0.4.0.

**Symptom.** Each of these was accepted and `clear`: two US accounts around a slash, the mask `x6789`, an address in guillemets or with a footnote mark,
`+39 (0)345...`, and an IPv6 zone followed by a second address. All addresses like `'+1202...@` of one domain shared a token, and
198.18.0.0/15 counted as global.

**Cause.** Each parser accepted the extra characters as part of the identifier.

**Fix.** They are refused as new input, with their cause. Reading them correctly would change the tokens of saved reports. Those reports can still be
found, retracted and restored, and their derived IDs are unchanged.

**Test.** `crates/identifier/tests/misread_values.rs`, which also lists the similar values that stay valid.

**Second pass.** The independent tester of the fix, a model, found three correct spellings that it refused: Java's IPv6 form with a zone and a port, a
half-width dot in a domain, and Italian landlines of nine digits after `(0)`. They are accepted again, and a letter of another script after `.com` is refused.

**Third pass.** The masks `x56789` and `-6789`, `.comé` and an IPv4 address in a zone are refused too. `+39 0331 123456-0` is accepted again: any separate 0 had
counted as a trunk prefix, even the switchboard's digit at the end.
