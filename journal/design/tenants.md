# Tenants in the store

This is a recommendation. Only the [model test](model-test.md) has tenants so far, and no figure here is measured.

**Problem.** Institutions behind one sponsor share one store. They read each other's reports, their IDs collide, and one's decision on a dispute erases the others' reports.
The last new kinds of state lost data where they met backups, old disks and each other. So the design should add as few kinds of state as it can.

## The tenant's identity

| option | verdict |
|---|---|
| a counter in the replicated state | Two histories give one number to different tenants. A restore would have to renumber keys, and a mistake hands reports to another institution. |
| a random ID | After a loss, a tenant that is created again has another ID than its rows in the backup. |
| **8 bytes of a keyed hash of the name** | Recommended. Every history, backup and write copy agrees without coordination. |

- Derive the hash from the fingerprint key, which never changes. Keys are not encrypted, so the name must not be in them. A creation refuses a hash that another name has.
- **A deleted name is never used again**, like a revoked token's. Otherwise a delayed write, an old disk or a backup brings the first institution's rows to the second.
- Creation is idempotent. A tenant only moves from absent to active to deleted, so two histories merge by the maximum. Its settings and its suspension need a revision, as a report has.
- Give each tenant a row. The API tokens are one row today, which every change rewrites and the nodes exchange whole. It holds 4,096, revoked ones included, which 1,000 tenants that rotate theirs would exhaust.

## Keys

| option | verdict |
|---|---|
| a keyspace or a group for each tenant | Each has write buffers and files, and one level needs the reports of all tenants in one transaction. |
| the tenant as a field of the record | IDs collide, and a list scans the whole store. |
| the tenant's hash before every key | Expiry, searches and levels need one order over all tenants, and every row of 0.7.0 would be rewritten. |
| **a qualified report ID: the byte 255, the hash, the client's ID** | Recommended. The sponsor's IDs stay unqualified. |

The keys `r`, `e`, `h`, `i`, `o` and `s` and disputes' links end with the bytes of a report's ID. With qualified bytes all of them become distinct at once, and the state machine's rules do not change.
No UTF-8 text has the byte 255, and `state/packed_id.rs` keeps the order. So no client's ID can name a tenant, a tenant's list is one range, and the sponsor's ends before the first qualifier.
The packed qualifier takes up to 14 bytes in each such key. `parse_report_id` must split it off before it checks for UTF-8.

| rows | change |
|---|---|
| reports, search | None beyond the ID. A search reads the range of the identifier's hash and the qualifier. |
| tallies, timelines, shards, the index, the scoring queue | None. They are by token, and give the member's one level. A scoring service sees every tenant. |
| expiry | One cursor stays. A purge would scan other tenants' expired reports, so add a row by tenant and expiry time, for tenants only. |
| recent reports | One ring for each tenant. A shared one lets a busy tenant evict the others, and its positions show their rate. |
| own disputes, outcomes, statistics | Qualify the ID or the day in the same way. |
| incoming disputes | The receipt and the ballot stay the member's. The matched dispute, which has the decision, is by tenant and notice, and links only that tenant's reports. The ballot says "flagged" if any tenant did, and "reviewed" only if all of those decided. |
| audit log | One chain, with the tenant in each entry, and a row by tenant and sequence number. A tenant must not see the chain's sequence numbers, which count the others' requests. Report tags hash the qualified ID. |
| approvals, pruning, compaction, backups, restores | The sponsor's only. |

## The type

```rust
pub struct TenantId(Option<[u8; 8]>);                 // `None` is the sponsor. No `Default`.
pub struct ReportKey { tenant: TenantId, id: String } // replaces the ID's string in `state`
pub struct TenantStore { store: Store, tenant: TenantId }
```

Move every method that takes a client's ID or returns a client's rows from `Store` to `TenantStore`, and let only authentication and the member's own tasks construct one. An HTTP handler gets no `Store`, so it cannot forget the tenant.
A tenant as a parameter of 142 methods would compile with the wrong one. Qualifying the ID's string at the API would be less code, but a client's text could then name another tenant, and each response would have to strip it.

The sponsor's own credentials read its own rows, as in 0.7.0. It acts for a tenant by naming it, as with `--tenant`, so that no list has two reports under one ID.

In the log, add one operation, `ForTenant(TenantId, Box<Operation>)`. The other variants keep their bytes, and mean the sponsor. Its policy is that of the inner operation, with qualified `ChangedRows`, and a write copy must keep the wrapper.
**The state machine refuses it for a deleted tenant.** A check at the API alone misses a write that is retried across the deletion, or replayed from a write copy.

## Deletion

1. One witnessed entry marks the tenant as deleted and revokes its tokens. A fence tag records it, as for a revocation, so it outlasts old disks and restores.
2. The leader deletes the tenant's rows in bounded steps, with a replicated cursor, as it applies a maximum report age. Each report leaves the levels as in a retraction, and leaves no tombstone.
3. The last step requests a compaction. `tenant delete` returns once the levels are published, and can be repeated.

Only the hash remains. The tenant's audit entries stay in the sponsor's chain until a pruning. A store that learns of a deletion from the fence must give no levels until step 2 has ended.

## Data of 0.7.0

No row is converted, since the sponsor's keys and operations are unchanged. The data directory and the store's protocol get new versions, because an older release cannot read the new rows and entries.
Refuse the first `tenant create` until every node has the new release. Test it with the stored directories of each release: open, create a tenant with the same IDs, and compare the sponsor's export.

## Backups

- A backup stays the whole member's, in a new version: the tenants' rows first, and the tenant beside each report, retraction, dispute, outcome and token. An older file is all the sponsor's.
- A restore merges each tenant's rows by today's rules. A deletion in the store, the fence or the backup wins, and the restore skips that tenant's rows. A store that lacks a deleted tenant's reports does not count as having lost them.
- `backup --follow` needs a changed row for a tenant, and treats a deletion as one change. Earlier backups keep the tenant's content until they are deleted, as they keep a retracted report's; say so in the manual.
- A tenant moves to another sponsor by `export --tenant` and `import`, which carry revisions and suspensions. `import --rebuild --tenant` must work in a store that is behind and lacks the tenant.

## What the tests already have

`model/tenants.rs` keeps one reference store for each tenant, and the rules that span them: levels, the delivery of disputes, the audit log, deletion, losses and restores. The generator reuses other tenants' report IDs, and shares query IDs.
One test checks that each tenant's receipts and rows equal those of a member that got only its writes.

To run tenants against the product, set `DEFAULT_TENANT_COUNT` in `model/run.rs`. That path has never run: it assumes `tenant create`, `tenant delete`, the field `tenant` of a token, `--tenant`, and that `admin` in a tenant's token permits no token route.
Still to add: a search of the files after a deletion, suspended tenants, the ballot, and a tenant in each report of the [simulated store](store-simulation.md), where a deletion can race with writes and write copies.
