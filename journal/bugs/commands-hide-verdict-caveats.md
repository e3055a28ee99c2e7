# `screen` and `query` showed a verdict without its caveats

**Found by** the developers, who are models, while adding `may_use_former_report_age`.

**How it showed.** A verdict with `may_include_expired` looked like any other in the text of `query`. `screen` showed neither field.

**Cause.** The screening kept only each identifier's result, and the headline had no text for that field.

**Fix.** The headline names both. A result has the last column `caveats`, and the totals count such rows.

**Cost.** In a file of changes, the two `previous_` columns move by one.

**Tests.** `the_caveats_of_a_verdict_are_in_its_rows_and_in_the_totals`, `incomplete_clear_is_shown_as_incomplete`.

**The same mistake elsewhere.** `query` showed each identifier of an incomplete verdict as a plain `clear`, and a headline without its skipped identifiers. So did `demo` and the Rust crate's example with their verdicts.
Python's `str(response)` had neither the caveats nor the skipped identifiers. All say so now; `a_verdict_is_shown_with_its_caveats` is Python's test.
