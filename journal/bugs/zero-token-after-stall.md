# A query was scored with an all-zero token after a stall

**Found by** two independent testers, of queries and of privacy, both models.

**How it showed.** A member's links stalled for about 1 s while queries in flight shared an uncached identifier. One query then got a final, complete
`clear` for a reported identifier. If its client retried, one label sealed both the zero token and the real one, and their XOR showed the real token to an aggregator.

**Cause.** The tokenizer kept a lookup under its query's ticket, with zero placeholders and a count of missing tokens. When one of a query's two OPRF requests
expired, the lookup ended, but its waiter stayed in the other request. The query started over under the same ticket, and the old waiter
and the new one both lowered the count.

**Fix.** Each lookup has its own ID, so an old waiter matches nothing. Each position holds an `Option<Token>`, and the result exists only if all are filled. The
placeholder and the count are gone. It costs nothing.

**Not changed.** Sealing is still a stream cipher under the label. A block cipher would also hide two different tokens under one label, but changes the wire format.

**Tests.** `a_repeated_lookup_waits_for_the_token_whose_first_request_has_expired` in the tokenizer, and the simulator's
`queries_that_share_an_identifier_get_its_sum_after_a_stall_of_any_length`. A first version of the latter, with a steady stream of queries, passed without the fix.
