# One organization can still falsify or stop verdicts (open)

**Found by** the author of the [threat model](../../docs/threat-model.md#integrity), a model, by reading. Each case has a `known_issue_` test in the simulator's traces, or in `crates/standby`.

## A member cancels others' flags

**Attempt.** A fully linear proof that a value x is one of the five levels (Boneh et al. 2019). With G the polynomial whose roots are those values, and f(t) = x + st for a random s, the member
also masks s and the five coefficients of q = G(f) / t. For a later challenge r, t aggregators open f(r) and q(r), and check that G(f(r)) = r q(r).

A prototype on the real masks accepted all of 100,000 valid values, and none of 100,000 negated levels. In batches of 100, in the test profile on a busy machine, a value took its member 0.76 µs
and each aggregator 0.40 µs. The table is calculated from that, for the peak's 92 values a query and five aggregators, with the gateway checking the openings so that no round trip is added.

| for each query | today | added |
|---|---|---|
| CPU time | 1,100 µs | 255 µs |
| traffic | 9.0 kB | 5.5 kB |
| each decision log | | 370 bytes, or 16 GB an hour |

It was not built into the protocol. Apart from new wire, log and manifest formats, it would not remove the effect:

- Nobody knows a covered member's value, so nobody can prove it. A key holder can shift its blinds. An owner can publish a delta that subtracts a level which its shard lacks, and then not answer.
- The gateway learns of a wrong value only after it is chosen, and cannot prove that to a coordinator without the token's [sum key](coordinator-replaces-token.md).
- Openings under two challenges reveal x, so a coordinator and one member could learn every single level.

[Audits](member-makes-sums-invalid.md) exclude a member that corrupts values indiscriminately.

## Holders

These designs were assessed against the code, and not built.

| symptom | design | obstacle |
|---|---|---|
| An owner's only answering key holder removes flags. | Require two holders of each kind. | The hash that a second holder confirms covers the words, but not the masked blinds, which differ between holders. So even a confirmed key holder can shift the sum, and as a member it can do so through its own value. |
| A table holder makes only hits undecodable. | The same. | An owner is then uncovered whenever one table holder is left, or the second is late. |
