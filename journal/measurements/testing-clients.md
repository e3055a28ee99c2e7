# An independent test of the clients

The tester, a model, used a cluster of 4 members with 3 nodes each.

| Finding | Evidence | State |
|---|---|---|
| Python's `save_reports` and `change_levels` accepted a proxy's `{"results":[]}` | a new test in `test_retries.py` fails without the fix | fixed: the decoder checks the count, so the call fails over |
| Rust's `save_reports` does not check the count either | source only | open |
| The pacs.008 example prints `CLEAR` for an account in an unsupported clearing system that has an email proxy | the sample with `AUBSB` for `USABA`, and a `Prxy` | open; `checkCreditor` should use the proxy as the account only without `CdtrAcct/Id` |

These worked, in one run each: the Python client of 0.5.0 (save, get, list, query), `explain --payment-id`, `traceparent` in `Server-Timing`,
Django's database calls beside queries in four greenlets, and one `AsyncClient` on six alternating uvloop and asyncio loops.

Not tested: Java under connection flapping or on 2 cores, and gunicorn.

Both open bugs were then fixed, with tests: the example uses a proxy as the account only if the message has none, and the Rust client checks the result count of report and level batches.
