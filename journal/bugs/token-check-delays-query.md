# A query's token check had no deadline

**Found by** a fixer of the gateway, a model, who read the code for causes of late answers in `faults.toml`. It was not reproduced on processes.

**How it showed.** A node that had just started could answer a query after more than 200 ms.

**Cause.** The check of a query's token can wait for the store's leader to confirm the node's tokens. That wait had no
relation to the query's deadline, and the query's 200 ms only began after it.

**Fix.** The deadline runs from the request's headers. A check that has not ended after 150 ms gives a provisional refusal.

**Test.** `query_is_refused_while_its_token_check_waits` hangs without the fix.
