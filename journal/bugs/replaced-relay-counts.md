# A replaced relay's old process counted in majorities

**Found by** a reviewer, a model, who looked for the mistake of a replaced acceptor's votes elsewhere. An independent tester, a model, then reproduced it.

**Symptom.** A relay's machine is replaced while it is cut off, and a minimum is stored on the replacement and a bare majority. When the old process
returns, it forms a majority with the relays that missed the minimum. They cover the owner with a version that lacks an acknowledged write, and
give it an old witness. The old process also confirmed minimums that its successor lacked.

**Cause.** Reads, confirmations and the witness read counted replies by relay number, and only a start caused a recovery.

**Fix.** A process takes the epoch of its acceptor's recovery, and relays announce the highest epoch that they know for each relay (`relay_epochs.rs`). All three
majorities ignore a process with a lower epoch. A relay recovers through a read that follows its announcement, and again after each new epoch.
One that learns of a higher epoch of its node takes a still higher one, and neither confirms nor uses an attestation until it has recovered. That also
ends the state in which all acceptors have lost their disks, and with them their epochs.

Recovering again after every isolation would need no message, but would leave a committee without a majority after a brief partition while one relay is down.

**Cost.** Standby wire version 3, which is used if both sides offer it. Nodes of release 0.4.0 still count by number. A restarted relay counts only once its
acceptor has an epoch. Relays keep the epochs in memory, so one that restarts learns them from its peers.

**Tests.** `replaced_relay` in crates/publishing/tests/simulation.
