# A coordinator could cover a member from an outdated table

**Found by** the author of the [threat model](../../docs/threat-model.md#integrity), a model, by reading.

**Symptom.** A coordinator that named an older version got complete verdicts without the owner's last acknowledged reports, for as long as the owner was absent or withdrawn.

**Cause.** Only aggregators read minimums. Holders answered from each of their five newest versions.

**Fix.** Each relay sends a holder node the list of its versions that neither the owner's minimum nor a running lease allows. The node does not answer from those that a majority lists.
It keeps them, because the minimum after a withdrawal allows a version that was listed. While an owner publishes, its versions displace each other, so nothing is sent.

**Rejected.** Answering only from the newest version: the other kind of holder may never have received it.

**Cost.** While an owner is absent, each relay sends each of its holders' nodes about 70 bytes every 3.5 s.

**Limits.** Nodes of 0.4.0 neither send nor take lists. Of three relays, both correct ones must be reachable.

**Test.** `holders_refuse_the_outdated_table_of_an_absent_owner` in the simulator's traces.
