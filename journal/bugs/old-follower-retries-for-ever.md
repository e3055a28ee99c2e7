# A follower of release 0.6.0 retried for ever after the upgrade

**Found by** an independent tester, a model, who saw it once. The process kept running and saved nothing, so no supervisor noticed that the backup had stopped.

**Cause.** Only `GET /v1/token-backup` checked the backup's version, and a follower calls that only after a change of the tokens. It took the new form of `GET /v1/report-changes` for a passing fault.

**Fix.** That route needs `backup_version` too. The follower exits with the node's message, which names the remedy.

**Test.** `follower_of_an_earlier_release_gets_an_error_that_it_does_not_retry`.
