# A store leader with slow or missing links to its siblings stopped writes

**Found by** the independent tester of the store, a model.

**How it showed.** With 250 ms of one-way delay between a leader and its siblings, 34 of 35 saves got 503, and the followers' leases kept expiring. In a group of three,
a leader without a link to one sibling acknowledged nothing, although the third node reached both.

**Cause.** `Fitness` ignored those links, and its poll timed out after 500 ms. `openraft` refuses a write if its last acknowledged heartbeat is 600 ms old, and by default a read index after the same time.

**Fix.** A leader whose heartbeats are late, or which has too few links, asks each voter to measure its own. It hands over if its round trip to a majority exceeds 300 ms and the
successor's is at most 150 ms, so equal links cause no handover. A read index may take 2 s. A successor must also have what the leader applied before the check, because a voter that lags refuses the handover, and each attempt cost an election.

**Result.** On processes, the leader changed after 7 s, 4 of 45 saves failed, and every node stayed ready.

**Cost.** Protocol 4 has one more request.

**Tests.** `leader_with_slow_links_to_its_siblings_hands_over`, `leader_stays_while_all_links_are_slow`, `leader_without_a_link_to_one_of_two_siblings_hands_over` and `voter_that_lacks_a_committed_entry_is_no_successor`.
