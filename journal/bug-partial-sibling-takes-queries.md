# A sibling that reaches one of two committees takes and refuses the queries of the other (open)

**Found by** the independent tester of the fixes, a model.

**Symptom.** Two of a member's three nodes lose their links to committee 1. Each refuses a quarter of its queries with `quorum_unreachable`, although the third
node reaches everything (Q14), and `/readyz/queries` stays 200. Release 0.4.0 refuses none.

**Cause.** A ping's `has_quorums` means that some committee is reached, so `Siblings::select_sibling` may pick a sibling that lacks the query's committee.
That sibling returns `Unavailable` at once, and the gateway reroutes the query only if it reaches the committee itself.

**Introduced by** ccf2217, the fix of [one committee stopping all](bug-one-committee-stops-all.md).

**Possible fix.** Send the set of reached committees in the ping, and filter siblings by the query's committee. Or reroute an immediate `Unavailable` to a sibling that was not tried yet.

**Test.** `partial_sibling_takes_queries` in `tests/known_issues`, which is expected to fail.
