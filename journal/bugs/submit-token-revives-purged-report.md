# A `submit` token revives a purged report

**Found** by the independent tester of restores, a model. A batch with `restore: true`, revision 1 and another expiry, or a made-up history, made a purged ID live again. Release 0.6.0 answers `retracted`.

**Cause.** The route demanded the scope `report` only for revisions above 1, because a first revision could replace nothing. Since [provenances](../design/report-provenance.md), it can replace a purge.

**Fix.** Without the scope `report`, such a batch is a plain save under the rules for stored reports. Refusing it would have broken `import --rebuild` with a `submit` token. The history is still not authenticated, so a `report` token can revive a purged ID.

**Test.** `restore_with_a_submit_token_does_not_revive_a_purged_report`.
