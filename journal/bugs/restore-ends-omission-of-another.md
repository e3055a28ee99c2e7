# A restore ends the omission of another one

**Found** by the independent tester of restores, a model. Any restore that ends, even of an empty backup, makes verdicts count the member while another restore is running or interrupted. Complete verdicts then count a part of a backup. An interrupt also prints no warning, and no metric names the state.

**Cause.** `is_restore_unfinished` is one bit that names no restore.

**Open.** The command cannot fix it alone: a repeated restore may change nothing and must still end its own omission. The fix to try: send a hash of the backup's headers with each partial batch and with the completion, keep the set of unfinished hashes in the store's progress, and let `accept-loss` clear it.
That changes the API, two log operations and the progress row. `verdicts_omit_a_current_member_from_its_first_restored_report_until_the_restore_ends` must then send its backup's hash.

**Test.** `known_issue_restore_ends_the_omission_of_an_interrupted_restore`, an expected failure.
