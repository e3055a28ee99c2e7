# The console cut a country code to two letters

**Found by** an independent tester of the clients, a model.

**Symptom.** `CHL` became `CH`, so a reported Chilean number was queried as a Swiss one, and was `clear`.

**Cause.** The field had `maxlength="2"`, and a browser drops the rest silently. The currency field had the same attribute.

**Fix.** Neither has it, so the whole value is validated and its error shown.

**Test.** `test_long_country_code_is_not_truncated` in `tests/api/test_console.py`.
