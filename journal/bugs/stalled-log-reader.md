# A stalled reader of the log stopped a node

**Found by** an independent tester of crashes and hangs, a model, in 0.4.0.

**Symptom.** Once the pipe of standard error was full, searches hung, and at the next reconnection so did queries and `/healthz`.

**Cause.** Every thread wrote its log lines itself, the query thread while it held the state machine's lock.

**Fix.** One thread writes the log, from a queue of 16,384 lines. Further lines are dropped, and counted in a line once the reader resumes.

**Cost.** Audit lines are dropped too, as they already were on a full disk. Refusing audited requests instead would also refuse a revocation
while a log shipper is down. A killed process loses the lines that are still queued.

**Test.** `stalled_reader_blocks_no_writer_and_gets_the_queued_lines_later` in `crates/nilhaven/src/logging.rs`.

**Second pass.** The independent tester of the fix, a model, found that such a node did not exit, because its last lines were written from the main thread.
A node now waits 5 s for them (`failing_node_exits_while_its_standard_error_is_full` in `crates/nilhaven/tests/end_to_end/stalled_output.rs`).
