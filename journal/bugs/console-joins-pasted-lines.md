# The console joined pasted lines into one value

**Found by** the independent tester of the clients, a model, as a lead.

**How it showed.** Two device IDs on two lines became `d-17 fp_8Kq2`, which is valid and was never reported.

**Cause.** The browser replaces line breaks in an `input` with spaces, so the node's check for several lines did not apply.

**Fix.** The forms cancel a paste or a drop of several lines, and say so. A line break at either end is accepted.

**Cost.** A sort code and an account number on two lines need two pastes. The rule ignores the identifier's type, which can change afterwards.

**Tests.** `test_pasted_lines_are_not_joined`, `test_dropped_lines_are_not_joined`.
