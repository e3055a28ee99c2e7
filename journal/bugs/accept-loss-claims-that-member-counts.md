# `accept-loss --generation-id` said that an omitted member counts again

**Found** by the independent tester of restores, a model. After an interrupted restore, the command printed "the member counts again", while verdicts still omitted it.

**Cause.** That form ends no unfinished restore, but shared its message with the form that does.

**Fix.** It reads the status after the acceptance, since a store that is behind shows no unfinished restore, and prints the warning of `restore` instead. That costs one request.

**Test.** `accept_loss_with_a_generation_id_warns_of_an_interrupted_restore`.
