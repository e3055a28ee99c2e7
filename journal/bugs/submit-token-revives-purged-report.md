# A `submit` token revives a purged report

**Found** by the independent tester of restores, a model. A batch with `restore: true`, revision 1 and another expiry, or a made-up history, made a purged ID live again. Release 0.6.0 answers `retracted`.

**Cause.** The route demanded the scope `report` only for revisions above 1, because a first revision could replace nothing. Since [provenances](../design/report-provenance.md), it can replace a purge.

**Fix.** Without the scope `report`, such a batch is a plain save under the rules for stored reports. Refusing it would have broken `import --rebuild` with a `submit` token. The history is not authenticated, so that scope later [became `admin`](routes-need-less-than-their-effect.md).

**Test.** `restore_without_the_scope_admin_does_not_revive_a_purged_report`.
