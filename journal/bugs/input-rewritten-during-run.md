# `import` and `screen` exited with 0 on a part of a rewritten input

**Found by** the independent tester of the clients, a model.

**How it showed.** An export overwrote the file during a run. A tenth of the rows was missing, and the cut `customer-107999@example.or` was flagged.

**Cause.** Each pass opened the path again, and took any end of file for the end of the input.

**Fix.** Every read compares the file's inode, length and modification time with those at the start, before its bytes are used.

**Rejected.** A hash of the last pass: it is known only after the cut row has been sent.

**Cost.** One `fstat` for each read. A file that is only touched stops the command too, which then resumes.

**Tests.** `an_input_that_changes_after_its_check_stops_the_import` and `..._stops_the_screening`.
