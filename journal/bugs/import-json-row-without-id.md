# A JSON row that omitted its ID counted twice

**Found by** the independent tester of the clients, a model.

**How it showed.** In a file with IDs, a row without the key got a derived ID silently, and was saved again once it had its own.

**Cause.** Whether IDs are derived was decided for each row.

**Fix.** The pass before the upload notes whether any row has the key. A row without it is then rejected, unless an earlier import has saved it: adding an ID to that one would count it twice.
The first version shared the handling of invalid exported reports, so `--rebuild` saved the row, and a `submit` token got the wrong advice. The tester of the fix, a model, found both.

**Tests.** `a_json_row_that_omits_the_id_of_the_other_rows_is_rejected_unless_it_is_saved`, `a_submit_token_is_not_advised_to_add_an_id_to_a_row_that_may_be_saved`.
