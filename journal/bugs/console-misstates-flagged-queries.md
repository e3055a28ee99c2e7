# The list of flagged queries hid outcomes, caveats and its own gaps

**Found by** a model that used the console as an analyst.

**How it showed.** An outcome that was recorded through the API was invisible, and its replacement in the console erased its amount. An incomplete verdict was listed like a complete one.
After a restart, the list said "No query was flagged".

**Cause.** `GET /v1/flagged-queries` had none of these facts, and no other route reads one outcome.

**Fix.** Each listed query has its verdict's `complete`, `may_include_expired` and `may_use_former_report_age`, and its `outcome`. A page has `missing_until`: the latest start of a node, or its latest dropped query.
The console replaces an outcome under the next revision, with the saved amount. After a conflict it shows the present outcome and asks again.

**Cost.** A page takes one read of the store, with a lookup for each query. A sibling's reply is a page instead of a list. For a day after any node's start, the list has a note.

**Tests.** `tests/api/test_console_flagged_queries.py`, `queries_before_the_start_are_missing_for_a_day` and `full_log_drops_the_oldest_queries`.
