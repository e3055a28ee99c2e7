# The query protocol: where it departs from the first design

The first design fixed the invariants and proposed mechanisms. These are the ones that changed before any code ran, and
why. Except where a figure says "measured", the numbers are arithmetic.

## Labels instead of slots and a header hash

**Problem.** An acceptor must know that the masked sums in a proposal belong to that query. The first design hashed all
query headers of a batch into its digest. A value that is proposed again an hour later would then need those headers, or
a Merkle path, on disk: 7 x 32 bytes for a batch of 100, against a budget of 200 bytes per query.

| option | cost | outcome |
|---|---|---|
| all headers with each value | 34 bytes per query of the batch, in every group | too large |
| Merkle path per query | about 220 bytes | too large |
| a separate binding tag per token | 12 more bytes per token to each member | works, but is redundant |
| one label as IV, sort key and mask input | nothing stored; 16 bytes per token, which the IV needed anyway | chosen |

The label also removed the slot numbers and the shuffle's randomness. Two equal labels in a batch would share a mask, so
responders require strictly ascending labels.

## No tag on sealed tokens

AES-GCM with random 96-bit nonces is limited to 2^32 messages per key, which the peak rate reaches in 43 hours. A token
that fails to unseal was to score 0 anyway, and a corrupt CTR block does exactly that. One CTR block with a 128-bit IV
takes 32 bytes instead of 44 and has no practical limit. A mismatch of sealing keys cannot go unnoticed, since the
manifest hash is in the digest.

## Shamir shares on the last hop

With replicated shares an acceptor sends 6 values per identifier for n = 5, and 20 for n = 7. Converting them locally to
one Shamir share costs a multiplication per seed, and makes the per-ballot sharing of zero a polynomial with no constant
term. In the field of 2^31 - 1, a garbage sum passes the range check about once in a million for 40 members.

## The set is derived, not sent

A proposal names who answered, once for all its queries. Each query's set follows from that and its querier, so there is
no per-query bitmap to store or to validate. The measured size is 80 bytes per query at 10 queries per proposal
(decision-store.md).

## Deadlines in the receiver's clock

A relative budget in a request misses the time that it spends in socket buffers, which is nearly all of it after a pause
or in an overload. Gateways therefore estimate each aggregator's monotonic clock from its statuses. They take the largest
of the last eight differences, which is the least delayed one.

## Duplicates at another coordinator

With 1% retries within 3 s, about 0.03% of queries have a duplicate while they are in flight. If it reached another
coordinator and preempted the first, that alone would miss a target of 99.99%. Keeping a list of waiting gateways at the
acceptors was considered. Instead a promise blocks other coordinators for 200 ms, and the blocked one prepares again and
finds the accepted value. Only a hedge may override it.

## When a refusal becomes final

A final refusal is permanent for its ID, so a coordinator must not commit one for its own fault. It does not refuse in
the first second after a start or an isolation, or just after a pause, when every member looks late although the
responses are in its socket buffers.

## Incarnations instead of fresh connections

Recovery needs to know that a source has not restarted between rounds. A random number per run of the acceptor, in every
reply, shows the same as an unbroken connection. It also covers reopening the disk after an error, and lets the simulator
lose and duplicate frames.
