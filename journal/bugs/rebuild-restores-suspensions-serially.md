# A rebuild takes a second for each suspended report

**Found** by the independent tester of restores, a model. `import --rebuild` at a current store took 31 s for 30 suspended reports, where 0.6.0, which dropped the suspensions, took 0.9 s.

**Cause.** The import awaited the write of each suspension in turn, and at a current store each takes about a second.

**Fix.** Each batch sends up to 32 of them concurrently, still before its reports. The 30 reports now take 1.8 s. The time remains linear in their number; one request for a batch would end that.

**Test.** `a_rebuild_restores_suspensions_concurrently`.
