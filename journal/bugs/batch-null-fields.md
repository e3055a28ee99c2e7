# A batch with `"allowance": null` or `"restore": null` was rejected

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** Serializers that write unset fields as `null` got 422, although the API says that `null` equals an omitted field.

**Cause.** `#[serde(default)]` covers only a missing field. Four fields of `PUT /v1/injection` had the same mistake.

**Fix.** These fields are deserialized through `Option`, and the OpenAPI schemas allow `null`.

**Test.** `null_equals_an_omitted_field_of_a_batch` in `crates/http/tests/server/reports.rs`.
