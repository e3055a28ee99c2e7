# A revoked token still worked if its request's header had been sent earlier

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** A client sent the header of `POST /v1/tokens`, its token was revoked, and it sent the body 20 s later. The request got
201, and the new `admin` token exported the reports. Every route with a body behaved alike, for up to the body timeout of 30 s.

**Cause.** The router checked the token once, before the handler read the body.

**Fix.** A handler gets a `GuardedBody`, whose `read_all` checks the token after the last byte, so no route can omit the check. A query
is checked before and after its body too. The cost is a second lookup in the token cache, and a copy of the token.

**A failed attempt.** The first version kept the request's header for the second check. A header value is a slice of hyper's read
buffer, so each pending body held 4 kB more than it is charged for, and `an_http1_body_takes_no_memory_beyond_its_charge` failed.

**Test.** `token_that_is_revoked_before_the_body_arrives_gets_401` in `crates/http/tests/server/authorization.rs`, on 16 routes.
