# Several routes needed less than their effect

**Found by** the independent testers of the store's leads and of restores, both models, and by a comparison of every route with its effect.

**How it showed.** With `http.require_approval`, a `read` token listed the 10,000 newest reports. A `report` token got the key of any backup, and wrote purges, revisions, provenances, disputes and statistics
through the routes of a restore, which revived a purged ID. A restored token with the name `recovery` needed no approval.

**Cause.** Each route chose its scope when it was added, and a restore was checked only at a store that is behind. Nothing listed the routes together.

**Fix.** Every restore needs `admin` and the approval `accept_loss`, at any store. A backup's key needs `admin`, and `export` or `accept_loss`. The list needs `report` and `export`.
An approval counts only for an `admin` token or a user of the provider: otherwise one admin could create a `report` token, and approve its list. The recovery token is recognized by its secret.

A first page without an approval was rejected, because polling it gives every new report. A scope for the list would be a feature.

**Cost.** `import --rebuild` of an export with revisions or suspensions needs `admin`. With approvals, a restore at a current store needs one, and so does each analyst who uses the console's recent reports.

**Tests.** `access_policy.rs` of the HTTP crate has one table, which must have every route of the OpenAPI document, and tries each row with every scope and approval.
`restore_without_the_scope_admin_does_not_revive_a_purged_report` runs on real processes.
