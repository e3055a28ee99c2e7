# Old disks from before a switch to a scoring service served reads

**Found by** the independent tester of the clients, a model.

**Symptom.** A store that was behind returned a retracted report as live, without any command of its operator.

**Cause.** Such a store returns live reports once a restore has requested a sweep, for the service. It also replicates the configured scorer, which starts a sweep, and any sweep counted.

**Fix.** Only an explicit request counts. A store that is behind gets one only from `restore` or `accept-loss`.

**Test.** `switch_to_a_service_opens_no_read_of_old_disks`.
