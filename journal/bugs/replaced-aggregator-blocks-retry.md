# A newcomer cannot help to open an earlier answer (open)

**Found by** the author of the [rosters](../design/rosters.md), a model, by reading.

**Symptom.** After one of three aggregator organizations is replaced, a retry of an earlier query needs both of the others. While one is down it gets a provisional refusal. That ends with the retention period.

**Cause.** The newcomer holds the values, but not its predecessor's mask seeds, so it has no share of their sums.

| option | result, on paper |
|---|---|
| recovery transfers each value's share | the helpers would have to blind their parts for every value, and the log would have to store shares |
| each peer sends the earlier seeds that it shared with the predecessor | works, since the newcomer learns no more than its predecessor knew. It needs a message and a file for secrets, which no node sends or writes today, and helps only if every such peer was reached before the failure |
| members encrypt their earlier seeds for the newcomer in the manifest | needs a new manifest format, which nodes of 0.4.0 refuse |
| each member sends its earlier seeds on its link | needs no file, but every member in the sum must be up. A member cannot tell when the last value of a version has expired, so it would give them to a node that the signed manifest does not name for ever. A wrong seed would change a retry's sums |

None was built: each moves key material, to spare retries of one hour a provisional refusal during a second fault.

**Test.** `replaced_aggregator_blocks_retry` in `tests/known_issues`, which is expected to fail.
