# A command repeated a malformed identifier in its error

**Found by** an independent tester, a model.

**How it showed.** `nilhaven query mail:payee@example.com` printed the address to standard error and exited with 2, although the manual promised 1.
`report` and `report search` did the same.

**Cause.** The argument parser checked `TYPE:VALUE`, and it quotes every argument that it rejects.

**Fix.** The commands parse these arguments themselves, and name the position and the cause. The manual names status 2 for malformed options.

**Test.** `a_malformed_identifier_argument_exits_with_1_and_is_not_repeated`.
