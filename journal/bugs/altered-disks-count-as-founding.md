# Old disks under their markers counted as a founding

**Found by** the independent tester of histories, a model, in 5 of 5 rounds.

**Symptom.** All aggregators' volumes return to an earlier copy without a reboot, and the member nodes restart without their records. Every answered query ID got a new verdict.
With a reboot, which deletes the markers, none did.

**Cause.** A disk that its marker shows to be altered reported no position, as an empty one does. A node without a record takes a restart whose sources show no vote for a founding.

**Fix.** Such a disk reports `LogPosition::ALTERED`, which shows votes and vouches for none. That also covers damaged disks, and disks that were emptied under a marker. No format changes.

**Test.** `old_disks_under_their_markers_reopen_no_id_if_every_member_has_lost_its_record` in the simulator, which failed without the fix.

**Cost.** Whoever empties a test cluster's disks to found it again must delete the runtime directories too, or earlier IDs get 410. The benchmark now does.
