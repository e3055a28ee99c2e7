# Some corrupt files made a node reopen for ever

Found by an independent tester of the store, a model. After one flipped bit in a table, or with a table file of under 38 bytes, the node failed and reopened without
end, and a member of three saved little or nothing.

| case | cause | fix |
|---|---|---|
| the engine's background compaction reads the corrupt block first | The engine reports only that it is poisoned, which counted as transient. | After a failure that is not an error of the operating system, the node reads both databases in full before it runs Raft. |
| a table is shorter than its trailer | The seek fails with `EINVAL`, which counted as transient. | That error at opening is corruption, as is a file in the place of a directory or the reverse. The message names the database. |
| the index's background compaction reads a corrupt file | It only logged the error. | The next transaction fails as corrupt. |

Quarantining after three equal failures of any kind was rejected: a cause that all nodes share, such as wrong permissions or a failing storage network, would quarantine every copy.
A lasting `EIO` has [its own rule](unreadable-store-file.md).

**Cost.** A reopening after such a failure takes as long as reading the store.

**Tests.** `verification_after_a_poisoned_engine_finds_a_corrupt_block`, `table_shorter_than_its_trailer_is_corrupt`, and the index's
`corruption_that_a_background_compaction_finds_is_reported`.
