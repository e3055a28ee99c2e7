# A restore without an approval wrote the whole backup before it got 403

**Found by** the independent tester of access control, a model.

**How it showed.** Its reports counted after another caller's approved `accept-loss`. A `submit` token could also write to a store that was behind.

**Cause.** Only the last request checked the approval and the scope.

**Fix.** Every request that a store takes while it is behind checks both.

**Cost.** `import --rebuild` needs the scope `admin` at such a store.

**Tests.** `store_that_has_lost_every_disk_is_restored_with_an_approval`.
