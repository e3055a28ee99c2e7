# Manifest versions were missing from the audit log

**Found by** an independent tester who followed a lead from reading, a model. `config renew` gave a stopped aggregator versions 2 and 3. Its log had records of 1 and 3, and so lacked a member's removal.

**Cause.** A start recorded only the newest version on disk.

**Fix.** A file beside the log holds the last recorded version, and a start records every later one.

**Cost.** The first start without that file records the whole chain.

**Test.** `start_records_every_version_after_the_last_recorded_one`.
