# Reports expire early if all clocks are ahead from a member's first start

**Found by** a review of the manual's limits.

**Symptom.** Every node's clock is 10 minutes ahead from the start. A report that expires in 8 minutes never counts.

**Why no fix exists.** Each node gets exactly the inputs of a run with right clocks, 10 minutes later, in which the client saves a report that expired 2 minutes ago. That report must not count.
Only a source outside the consortium could tell the runs apart, and none of the inputs is one:

| input | why it gives no upper bound on the time |
|---|---|
| monotonic clocks and uptimes | They have no origin. |
| `confirmed_at`, `created_at` and a query ID's time | An import or a retry sends earlier ones. A client whose clock is behind would also keep expired reports counting. |
| the dates of certificates and of files | They may be arbitrarily old. |

One special case has such a source: a member that joins while the clocks are wrong, beside members that started before. Their observed times would need a new message through the aggregators, and would let
other members delay its expiry. That was not built.

An independent reviewer, a model, checked the argument. It holds for a consortium's first start, where a refusal would stop every founding; that case is a limit in the README.
It does not hold for the special case, which was [fixed later](../design/time-in-doubt.md).

[bug-guessed-time.md](guessed-time.md) describes what happens once the clocks are corrected.

A later review proposed to start every founding in doubt, from a signed time in the first manifest, until `confirm-time`. That was not built. Days pass between the signatures and the start, so each member of
every founding would need the command, and it would only repeat what the same clocks say.

Only a purge makes the error permanent, and it erases nothing that expires after its `expired_before`. A past time there is the caller's own word, from the same clock as a confirmation would be.
A future time left the decision to the nodes' clocks alone. Such a purge now gets 503 until an operator has confirmed the time once. Refusing every purge until then would stop each existing purge job, and protect no more.
The test is `clocks_of_the_nodes_alone_purge_nothing_until_the_time_is_confirmed`.

**Tests.** `founding_with_clocks_ahead` and `founding_with_clocks_behind` in `tests/known_issues`, which are expected to fail. The first is the original reproduction, which one for the special case had replaced.
`first_start_with_clocks_ahead` shows that case fixed.
