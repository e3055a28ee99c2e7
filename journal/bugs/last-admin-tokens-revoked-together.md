# Concurrent revocations removed the last valid `admin` token

**Found by** the independent tester of access control, a model: with one expired `admin` token, parallel revocations of the others all got 200.

**Cause.** The check with the time preceded the commit. The state machine's own check had no time, and counted the expired token.

**Fix.** The log entry carries the requester's earliest possible time, and only the state machine checks. It costs one log entry for a refused revocation.

**Test.** `expired_admin_token_does_not_permit_the_revocation_of_the_last_valid_one`.
