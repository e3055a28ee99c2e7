# `pending` and `tbc` were accepted as devices

**Found by** an independent tester of the clients, a model.

**How it showed.** An import saved them, so every query with the same marker was flagged.

**Cause.** The list of markers had only `tbd`.

**Fix.** They are invalid as new input, like `tba` and the words in full. A saved one can still be found, restored and retracted.

**Tests.** `a_marker_of_a_pending_value_is_no_device`, `the_rejection_of_a_row_that_release_0_4_saved_names_its_report`.
