# An abandoned import stayed hidden while the member's key holders were down

**Found by** the independent tester of the store's leads, a model.

**How it showed.** 60,000 staged reports read as `live`, and counted in no verdict after 110 s.

**Cause.** The leader's commit bypassed the write gate, whose withdrawal lets a commit finish without holders, and was not repeated once it had started.

**Fix.** It passes the gate, and is repeated while any entry is hidden.

**Tests.** `commit_of_an_abandoned_import_passes_the_write_gate_until_it_has_finished`.
