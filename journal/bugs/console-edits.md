# Five mistakes of the console

**Found by** an independent tester of the console, a model, in 0.4.0. The tests are in `tests/api/test_console.py`.

| symptom | cause | fix | test |
|---|---|---|---|
| A double-click on an identifier's × removed two, and the query said `clear` without the second. | The next row moved under the pointer. | Later clicks of a double-click are ignored. | `test_double_click_removes_one_identifier` |
| Finding and retracting the ID `"pad "` erased `"pad"`. | The search trimmed the ID. | It tries the exact ID, and trims only one that is unknown. A new report's ID is still trimmed, since typed padding is rarely meant. | `test_search_prefers_the_exact_report_id` |
| "0 reports on this identifier" stayed beside "Saved". | Only a retraction cleared the other form. | A save clears the search result, also if its outcome is unknown. | `test_saving_a_report_clears_the_search_result` |
| With one of three nodes killed, the console said "ready". | It did not compare the connected replicas with the three that a save needs. | It says "degraded", and that nothing can be saved. | `test_missing_replica_and_omitted_cohort_mates_are_named` |
| The "Postpone" text omitted that a running cohort mate is dropped too. | The text named only the uncovered member. | Each text names the cohort mates. | the same |
