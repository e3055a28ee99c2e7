# A node that failed during a restore left the member omitted

**Found** by the independent tester of the operator's tools, a model. One of three nodes failed during a restore at a current store. Verdicts omitted the member until that node returned, and the advised `accept-loss` got 503.

**Cause.** Ending the omission, and its audit entry, needed three disks.

**Fix.** Abandoning a restore needs only a majority. If that write is lost, the member is omitted again, which gives no wrong answer. The completion of a restore still has the durability of its reports.

**Cost.** The audit entry of `accept-loss` has the durability of a read's, as it already had in a store that is behind.

**Test.** `restore_can_be_abandoned_while_one_of_three_nodes_is_down`.
