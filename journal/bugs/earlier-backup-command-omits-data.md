# The `backup` command of an earlier release omitted data, and exited with 0

**Found by** the independent tester of the store's leads, a model.

**How it showed.** A scheduled job kept the executable of 0.5.0. Its restore lost levels, disputes and outcomes.

**Cause.** A node could not tell that client from a current one.

**Fix.** `GET /v1/token-backup`, which every backup since format 2 requests, needs `backup_version=4`.

**Cost.** A backup job fails until its executable is upgraded. The `backup` of 0.2.0 sends only the requests of an export, and is not recognized.

**Tests.** `backup_of_another_release_is_refused`.
