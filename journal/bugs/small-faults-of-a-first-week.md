# Small faults of the commands, an alert and the manual

**Found by** the independent testers of a first week's use and of inputs, both models.

| how it showed | cause | fix | test |
|---|---|---|---|
| A `screen` that failed at once left `result.csv.partial`. | The file is also the lock, so it precedes the first query. | It is removed if no row was written. | `a_screening_that_fails_before_its_first_row_leaves_no_partial_file` |
| A member that was staged and removed had an availability of 0%. | Staged members were sampled, and are never live. | They are not sampled. | `staged_members_query_without_counting_and_are_activated_together` |
| `NilhavenRefusalRateHigh` fired for five refusals in 8 minutes. | It had only a ratio. | It needs 20 refusals in 5 minutes, or a ratio of 5%. | `deploy/prometheus/alerts_test.yml` |
| A roles claim that is an object got "has none of the roles". | Any other type counted as an empty list. | The 403 says that the claim is missing, or of which type it must be. Its keys do not become roles: Zitadel's values limit each role to an organization. | `crates/http/tests/server/oidc.rs` |
| `details_disabled` and the manual recommended `manifest show`, which needs a file. | | They name `manifest verify`. | none |

**Cost.** Below 67 queries a second, the alert needs a higher share of refusals.

Two more were fixed later: [`config check` ignored `runtime_dir`](config-check-ignores-runtime-directory.md), and `import` [guessed an offset](time-within-offset-change.md).
