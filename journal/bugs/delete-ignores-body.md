# The DELETE routes ignored their body

**Found by** the independent tester of the clients, a model.

**How it showed.** `DELETE /v1/reports/ID` and `DELETE /v1/tokens/NAME` with `{"dry_run": true}` gave 200, and took effect permanently.
`GET /v1/token-backup` ignored unknown query parameters, although it is an export.

**Cause.** The DELETE routes never read the body, and the export never parsed its parameters.

**Fix.** Both give 422. A DELETE still accepts no body, white space, `{}` and `null`. If it has a body, the token is checked again once that has
arrived. The OpenAPI document lists the new responses. No version of the Rust client, the Python client or the console sends such a body or parameter.

**Tests.** `delete_with_a_field_in_its_body_is_rejected`, `token_export_rejects_an_unknown_parameter` and
`token_that_is_revoked_before_the_body_arrives_gets_401`.
