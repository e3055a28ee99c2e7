# Unread exports of decisions exhausted memory

**Found by** an independent tester of crashes, a model. 100 clients that requested `GET /v1/decisions` and stopped reading took an aggregator from 53 MiB to 1 GB.

**Cause.** Each export keeps a thread and a decoded segment, and the limit on requests in progress ended with the response's header.

**Fix.** An export holds one of 4 permits until its stream ends.

**Cost.** A fifth concurrent export gets 503 `overloaded`.

**Test.** `exports_beyond_four_are_refused_until_a_client_disconnects`.
