# An import misread time zones

**Found by** an independent tester of input formats, a model.

**How it showed.** `PST -08:00` was 16 hours early, `(UTC+09:00)` was ignored, and `America/New_York` was rejected. `Tue. 1/2/2024` was read
day first, and `--confirmed-at` ignored `--time-zone`.

**Cause.** The words were joined and read as a POSIX rule, whose sign is the opposite. The pattern discarded parentheses, and took `Am` for
a meridiem.

**Fix.** A zone is an offset, an IANA name or an abbreviation with one meaning, also in parentheses. For derived IDs, see
[the regressions](import-regressions.md). So that a rerun does not count twice, a `--confirmed-at` that the other options would change is
refused.

**Tests.** `spellings_of_one_time_are_equal`, `a_zone_with_two_readings_is_rejected`, `a_row_that_was_misread_has_the_id_of_its_content_and_lists_its_former_id`,
`a_default_time_with_two_readings_is_refused`.
