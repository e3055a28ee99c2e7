# A token that was created during a snapshot transfer was on only two disks

**Found by** the independent tester of the store's history, a model. `POST /v1/tokens` gave 201 while the third node received a snapshot. All three were killed, and the other two lost their disks.
After `accept-loss`, the token got 401.

**Cause.** The write copy of a token change was empty, because each node also keeps the tokens in a file. But the receiver learned of the token only at its next poll, up to a second later.

**Fix.** The write copy has the change. It is committed again under the rule for the tokens of a node's file, so a history that has replaced the copy's own does not gain its tokens.
A revocation is copied in the form that also applies to the last `admin` token.

**Cost.** None was measured.

**Test.** `writes_during_a_transfer_survive_the_loss_of_both_other_disks` creates two tokens and revokes one. No test covers a copy from an abandoned history.
