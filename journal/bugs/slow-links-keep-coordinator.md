# Gateways kept a coordinator for up to 16 s after some of its links became slow

**Found by** the independent tester of histories, a model.

| links | symptom | with the same links cut |
|---|---|---|
| 100 ms each way between two of five aggregators and the other three | 17 to 26 of 50 queries got `quorum_unreachable` | at most 4 |
| 150 ms from two of six members to one of three aggregators, k = 5 | 62 to 90 of 200 got `too_few_responders` | at most 5 |

With one member down and one of its holders slow, verdicts were incomplete instead.

**Cause.** A coordinator's status and its reach had only the least round trips of the last 8 to 16 s. Its reported delay is the one that all peers share,
which one fast peer keeps at 0. A gateway measures only its own links.

**Fix.** `Peer::get_current_round_trip` and `Responders::get_current_round_trip` add a lasting rise to the baseline. The status, the time until k members count,
and the reach use them. A member that is out of reach is countable only if it can be covered.

**Rejected without a trial.** Taking stalled members out of the reach would let one slow reply move every gateway. A higher rank in `Peers::measure_delay`
would report a link's delay as a queue, which also ranks the node as an acceptor and an OPRF server.

**Tests.** `two_aggregators_with_slow_links_to_the_majority_are_avoided` and `an_aggregator_with_slow_links_to_most_members_is_avoided` in the simulator,
and `a_member_is_out_of_reach_while_its_last_two_round_trips_are_far_too_long`.

**Cost.** No format changes. Queries can still be refused in the first 2 s.
