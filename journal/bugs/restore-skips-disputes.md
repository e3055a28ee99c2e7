# A restore skipped disputes under a missing key, and a rotation stopped backups

**Found by** the independent tester of the store's leads, a model, and the independent tester of the operator's tools, a model.

**How it showed.** A plaintext backup was restored with keys from before a rotation, or an encrypted one at a node that was not yet renewed. `restore` exited with 0 without the disputes. In the same state, `backup` failed and a restarted follower exited.

**Cause.** A missing key was treated like another member's backup, and one node's answer was final.

**Fix.** Pages of disputes use the member's first storage key, which no rotation removes; an encrypted file has the current key around them. A command asks every node before it gives up on a key. Unreadable disputes fail the restore before any report is written, unless `--without-disputes` is passed.

**Rejected.** Readable disputes in a plaintext backup: a node would have to take unauthenticated rows of its state machine from a client.

**Cost.** Another member needs that option for a backup with disputes.

**Tests.** `page_is_readable_without_the_rotated_keys_and_only_by_its_owner`, `any_node_with_the_storage_key_suffices` and `unreadable_disputes_fail_the_restore_unless_they_are_left_out`.
