# Old disks passed the check while a member was withdrawn

**Found by** the author of the witness, who accepted it as a limit. An independent tester, a model, later reproduced it.

**Symptom.** A member without holders acknowledged a retraction while the aggregators were down, and then started from copies of its disks that
lacked it. The store counted as current, and the report counted again. A withdrawn member ran the same code.

**Cause.** For a second after it sent a withdrawal, the gate released writes ahead of their witness, so that an import waited for no relay.

**Fix.** Every write waits until a majority of the relays has synced a minimum with its witness. Keeping the lag for imports would lose their rows in the same way.

**Cost.** A write of a withdrawn member takes one or two syncs of the relays, which are 125 ms apart. On an overloaded machine, an import of
800,000 rows took 23 and 24 s instead of 18 and 20 s. Two tests required an acknowledgement without any round trip,
which is the bug; they now bound the wait by those syncs.

**Test.** `withdrawn_owner_acknowledges_no_write_before_its_witness_is_stored` in crates/publishing/tests/simulation.
