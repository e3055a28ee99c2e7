# A debug build reopened for ever on a journal with a zeroed tail

Found by an independent tester of the store, a model. It does not affect release builds.

**Cause.** `fjall` 3.1.14 has a debug assertion that a row's two lengths are equal, which a write torn between them breaks. Without the assertion, it discards the incomplete batch.

**Fix.** The dev profile builds `fjall` without debug assertions, so that tests see what a release does.

**Test.** `journal_whose_tail_is_zeroed_opens_as_an_old_disk`.
