# The maintenance advice said `safe` for stops that changed other members' verdicts

**Found by** two independent testers of standby answers, both models.

**Symptoms.** With two committees, a key holder stopped on `safe`, and half of another member's verdicts lost an absent owner. With a tight k, a member
stopped on `safe`, and every query of a member whose store was behind was refused.

**Causes.** Relays predicted from their own cover plan, which includes former key holders that no other committee uses. They also checked only the
queries of live members.

**Fix.** With several committees the advice is the worse of the results with and without former key holders. It covers the queries of every member that has a
connected node and gets verdicts now.

**Cost.** None.

**Tests.** `former_key_holders_count_only_with_one_committee` and `maintenance_counts_the_queries_of_a_member_that_is_linked_but_not_live` in crates/server.
