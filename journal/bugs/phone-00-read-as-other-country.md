# A phone number with `00` became another country's number

**Found by** an independent tester of input, a model, in 0.4.0.

**Symptom.** Under 16 countries, such as Colombia, `0057 321 555 0101` was read as `+7 321...`: a flagged number was `clear`, or a stranger's was flagged.

**Cause.** Their exit codes have a third digit, so the library removed the first digit of the calling code too, and the rest passed by its length.

**Fix.** A value is refused if `+` and the digits after `00` are a complete number other than the result. Both readings are real, so neither is
chosen. No accepted value changes its token. `Rules::Release0_4` keeps the former rules, so that a retry gets the answer of that release.

**Test.** `a_number_with_00_for_its_plus_is_never_read_as_another` in `crates/identifier/tests/misread_values.rs` tries ten numbers under every
country, and `an_answer_of_release_0_4_is_repeated_for_a_value_that_is_now_invalid` in `crates/http/tests/server/normalization.rs` the retry.

**Second pass.** The independent tester of the fix, a model, found that `+0057...` still passed, and that rewording an existing error changed the bytes of
final answers with a skipped identifier. The check has its own error now, and runs after those of 0.4.0.
