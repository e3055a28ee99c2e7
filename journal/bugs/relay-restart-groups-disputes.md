# A restarted relay listed the disputes grouped by disputer

**Found** by an independent tester of the core, a model: after one aggregator's restart, a member received 20 disputes of four disputers in four runs. One IBAN in a run then names the disputer of all.

**Cause.** A disputer offers all of its notices in one request, and the relay listed them in the order of their arrival.

**Fix.** A relay holds the notices that were opened before its start until none has arrived for 3 s, and lists them by ID. Sorting each request would still have shown one disputer in each poll.

**Cost.** A dispute that a member gets only from restarted relays arrives 3 to 60 s later.

**Still open.** A disputer that is down during the restart later offers its notices alone, and they form a group. Relays would have to copy notices from each other, which needs a protocol between them. That was not tried.

**Test.** `restarted_relay_lists_earlier_notices_together_in_the_order_of_their_ids`, and for the rest `known_issue_notices_of_a_disputer_that_was_down_at_a_relay_restart_are_not_grouped`.
