# A sibling that reaches one of two committees took and refused the queries of the other

**Found by** the independent tester of the fixes, a model.

**Symptom.** Two of a member's three nodes lose their links to committee 1. Each refuses a quarter of its queries with `quorum_unreachable`, although the third
node reaches everything (Q14), and `/readyz/queries` stays 200. Release 0.4.0 refuses none.

**Cause.** A ping's `has_quorums` means that some committee is reached, so `Siblings::select_sibling` may pick a sibling that lacks the query's committee.
That sibling returns `Unavailable` at once, and the gateway reroutes the query only if it reaches the committee itself.

**Introduced by** ccf2217, the fix of [one committee stopping all](one-committee-stops-all.md).

**Fix.** After an immediate `Unavailable`, a gateway that cannot serve the query itself passes it to a sibling that has not refused it yet. That costs one
round trip between siblings for each refusal, and needs no new message.

**Test.** `a_query_passes_a_sibling_that_lacks_its_committee_and_reaches_one_that_has_it` in the simulator.
