# A large valid file was rejected

**Found by** the independent tester of the clients, a model.

**How it showed.** Of 9,000 rows that all ended with a delimiter, none was saved. An export lost 204 rows likewise. Both exited with 1.

**Cause.** The conventions of a file are inferred from its first 256 KiB, whose last, truncated row counted as a short one.

**Fix.** That row is no sample.

**Tests.** `the_row_that_ends_the_sample_of_a_large_file_sets_no_convention`.
