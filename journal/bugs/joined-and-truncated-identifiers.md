# Two short IDs in one value, and truncated phone numbers, were `clear`

**Found by** the developer, a model, while measuring [normalization](../design/identifier-normalization.md). It is fixed only in part.

**How it showed.** `R58M123ABCD ZY22F4`, `+49 30 123456 6543` and `0151 2345000`, which lacks a digit, were accepted as other identifiers.

**Cause.** Two IDs had to resemble each other, and any number with the length of a mobile one was complete.

**Fix.** Words of 6 or more letters and digits are a list. In a file without `--device-pattern`, so are shorter ones with a hyphen, such as `ZY-2F4`, unless one is a known model. A number that is unassigned, but assigned with one more digit, is refused. Of 482
example numbers without their last digit, 22 are still accepted, and 39 were before.

**Not fixed.**

| Value | Why |
|---|---|
| `R58M123ABCD ZY-2F4` in the API | A composite key has the same form, and refusing it [left saved reports unmatched](upgrade-unflags-saved-identifiers.md). |
| `+49 30 12345` | It is an assigned number itself, as are 21 of those 22, so its owner's query has the same bytes. Refusing every number that is assigned with one more digit would refuse 23 of the 482 complete examples, including those of Germany, Austria, Italy and Sweden. |
| `+49 30 123456 6543` | A rule for four digits after six was built and removed: it refused `030 231250 1234`, a switchboard with an extension. |

**Cost.** A number whose country also has longer ones needs a match against the metadata, even in E.164 form.

**Tests.** `two_short_serial_numbers_are_not_one`, `a_device_that_may_be_a_model_or_a_list_needs_a_pattern`, `a_number_that_is_assigned_only_with_another_digit_is_truncated`, and `crates/identifier/tests/known_issues.rs`.
