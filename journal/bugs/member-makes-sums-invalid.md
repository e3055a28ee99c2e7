# One member could make every sum invalid, unidentified

**Found by** the author of the [threat model](../../docs/threat-model.md#availability), a model, by reading.

**Symptom.** While one member added a constant to its values, no query got a verdict, and no log named it.

**Cause.** Only sums are ever opened, and a gateway cannot tell which of their terms is wrong.

**Fix.** [Audits](../../docs/protocol.md#audits) open each member's value for a random token, and exclude a member that differs from the majority. A gateway's report only starts them, so a false one
harms nobody. Peers derive the token from a seed and compute the batch's digest themselves. Otherwise a coordinator with a member's help could unmask every level of a chosen token.

**Rejected.** Searching for the faulty cohort by omitting cohorts would rest on gateways' claims. A [range proof](cheating-organizations.md) for every value is too costly.

**Cost.** None until a sum is invalid. Then a coordinator sends up to ten batches a second to its peers. Each coordinator loses at least two batches before it excludes the member, and again every 10 minutes;
their query IDs never get a verdict. A corrected member stays covered for up to 10 minutes. Nodes of 0.4.0 neither report nor answer audits.

**Still open.** An audit needs t + 1 aggregators and three responses. It misses a member that corrupts only tokens that it recognizes, or only its blinds as a key holder:
`known_issue_a_key_holder_makes_every_sum_with_its_cover_invalid` is expected to fail.

**Tests.** `audits::` in the simulator's traces, which fail without the reports, and `member_that_makes_every_sum_invalid_is_named_and_covered` on processes.
