# The upgrade test failed once a fixture was 24 hours old

**Found by** CI: `test_stored_data_opens_whole` got 422 for a new report on the fixtures of 0.2.0 to 0.5.0, with "confirmed_at: must not be more than 24 hours in the future".

**Cause.** The nodes' wall clocks continue from the recording, but the test took `confirmed_at` from the real clock. The product was right to reject the report.

**Fix.** The test confirms the report at the time of the nodes' start, by their clocks. Its assertions are the same, and a failure now prints the response. No product code changed.

**Test.** `test_stored_data_opens_whole`, which passes for all five releases with the executable that had failed.
