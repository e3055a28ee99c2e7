# `DELETE /v1/reports/ID?dry_run=true` retracted the report

**Found by** the independent tester of the clients, a model, as a lead.

**Cause.** Only the exports rejected unknown query parameters. A report ID with an unencoded `?` likewise named another report.

**Fix.** Every route that changes data answers an unknown parameter with 422, after the token check. Queries, searches and reads still ignore one.

**Test.** `a_write_with_an_unknown_parameter_is_rejected`, which takes its routes from the OpenAPI document.
