# A token that revoked itself got 401 while most aggregators were down

**Found by** the independent tester of the clients, a model.

**Symptom.** The revocation took effect, but `token revoke` failed as if its token were wrong.

**Cause.** A revocation [waited 2 s for its witness](revocation-without-witness.md), which is also the clients' hedge delay. The hedge's 401 came just before the first attempt's 200.

**Fix.** It waits 1.5 s. A witness that takes longer is still stored.

**Limit.** Any other delay or retry of that request can still give 401, since the token is no longer valid.

**Test.** `a_revocation_without_a_witness_ends_before_a_client_hedges_it`.
