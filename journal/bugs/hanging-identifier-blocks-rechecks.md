# One hanging identifier stopped the repeated calls on every node

**Found by** the independent tester of the clients, a model.

**Symptom.** A polling service hung on one of 500 identifiers. Unrelated new reports kept its fallback level for up to over 150 s.

**Cause.** A recheck that timed out was halved and queued ahead of all due hashes. Nothing remembered the identifier, so each round isolated it again, and each timeout sent it to all followers.

**It is open.** [Two attempts](recheck-retry-regressions.md) ended it, caused other wrong levels, and were undone.

**Test.** The known issue `hanging_identifier_blocks_rechecks.py`.
