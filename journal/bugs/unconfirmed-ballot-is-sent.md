# A member voted with a ballot that had no witness

**Found by** a developer, a model, by reading.

**How it showed.** In a test of the store: the write of a ballot was committed, but failed at the write gate. The next round read that ballot and returned it for a vote.
Old disks could then pass as current without it, and the member would vote again with another ballot.

**Cause.** The exchange took a readable ballot for an acknowledged one.

**Fix.** `freeze_ballots` returns a ballot only after a write of it has been acknowledged to the same caller. Otherwise it repeats the write, which keeps the ballot and waits for its copies and its witness.

**Test.** `ballot_of_a_failed_write_is_returned_only_after_the_write_gate_has_passed_it`.

**Cost.** A new leader writes each ballot once more if a relay asks for its vote. Like the first vote, that needs three nodes and the aggregators.
