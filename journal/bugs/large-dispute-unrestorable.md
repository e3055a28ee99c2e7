# One large dispute made every backup unrestorable

**Found** by the independent tester of the operator's tools, a model, and by the tester of limits: with 1,000 long IDs, `backup` exited with 0 and `restore` called the file damaged.

**Cause.** A dispute was one entry of a page, with each ID twice, and exceeded the reader's limit for a line.

**Fix.** A dispute spans pages of about 128 KiB at most. If it is decided between two pages, the backup reads it again. The route accepts 8 MiB, for the pages of 0.6.0.

**Test.** `large_dispute_spans_small_pages_and_has_a_decision_between_them`.
