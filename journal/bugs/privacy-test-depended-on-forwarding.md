# The test of planted identifiers depended on timing, and could not see into stores

**Found** by a developer, a model: on an overloaded machine, `planted_identifiers_their_hashes_and_tokens_stay_in_their_organization` once found the querier's identifier in the querier's own frames.
A review of weakened tests, also by a model, found that its search of disks could not fail on an encrypted store.

**Cause.** A member's first node serves its own queries, but forwards them to a sibling when it is slow or lacks a quorum. That message has the identifiers. It stays within the member, so P3 holds, and the test was wrong.

**Fix.** The test makes both members forward a query, and expects exactly their own identifiers in those messages. Every other message, also in the same frame, is searched as before, and a token in a forwarded query fails the test.
It also decrypts every live row of each member node with that node's keys, and must find the report's identifiers and tokens at its own member and nowhere else.

**Open.** The scan of `tools/promise_check` still reads raw bytes only, so it would miss another member's identifier in an encrypted row.
