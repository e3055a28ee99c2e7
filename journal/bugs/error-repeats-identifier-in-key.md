# An error repeated an identifier that was sent as a JSON key

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** `{"identifiers": [{"4539148803436467": "card"}]}` got a `detail` and a `field` with the card number, which clients log.

**Cause.** Values were removed from serde's message, but its path was copied. Unknown query parameters were repeated likewise.

**Fix.** A key is repeated only if it has at most 32 letters, hyphens and underscores. A misspelled field is thus still named, and
any other key becomes `<redacted>`.

**Test.** `an_error_does_not_repeat_an_identifier_that_is_sent_as_a_key` in `crates/http/tests/server/queries.rs`.
