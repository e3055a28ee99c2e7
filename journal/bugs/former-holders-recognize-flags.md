# Former holders recognize a member's flags

The independent tester of [the flag](../design/flags-that-cannot-be-cancelled.md), a model, compared its code with the threat model of 0.5.0.
Results are argued from the code unless they name a test.

## The bug

A batch names the manifest version of each member's flag keys, and a live member answered under any version in its chain, without a time limit.
A table holder and a key holder of that version know r = K T for every digest. A coordinator names the version, and opens the owner's cohort for one of
them. If one member of that pair flags, Z = r exactly if it is the owner.

The builder had accepted this, since such parties "had the old levels and every change already". They had only the changes of tokens that they were polling.
In 0.5.0, new holders, or none, protected all other later reports. The attack takes three organizations, or two if a former holder now runs an aggregator.
A trace showed that an owner without any holders still answered under its old keys. The trace does not go on to open Z.

| option | result |
|---|---|
| Refuse superseded keys after 15 s | Members that take longer to rebuild their tables would all decline, and queries would lack k live members. |
| Refuse them once any holder of each kind has left | The same after a join that moves holders, or an absent owner loses its cover. |
| Answer with another flag | The difference from a cover shows whether the member flags. |
| **Refuse them once one version removes all holders of one kind** | Removed holders drop their tables, so no cover needs those keys. It follows from the manifest chain alone, and coordinators apply the same rule. |
| Refuse them once a majority of relays has chosen newer tables | Closes the rest. It needs a field in the relays' status and a grace period for leases. Not built. |

After partial changes of holders, however many, the attack remains: `known_issue_flag_keys_outlast_a_partial_change_of_holders`.

## A smaller loss

`flag_key_versions` shows every member when an owner that was absent during a manifest change returns. Any querier can attribute a change at that moment to it,
as only holders could before. The threat model now says so. A salted commitment for each member would hide the list, at the cost of bytes in every batch.

## What held

| attempt | why it fails |
|---|---|
| A holder that changes its kind gets both keys of one version | The publisher replaces its sealers in the step that changes `holders_hash`. |
| A withdrawn version with other holders | The hash includes both lists. The digest has the whole manifest's hash, so answers under the two versions never share one. |
| A holder's old disk | It answers only if the batch names its key's hash, and the live member then uses the same key. |
| One pad for two days or two table versions | The batch seed depends on the version's seed, the digest and the selected day. |
| An audit of a real token | Acceptors compute the digest, and require the seed's label and sealed token in it. Its flag is 0. |
| Two batches with one digest | The list has a length prefix, and entries of fixed width. |
| A new response in a stored format | Its masks have another context. `a_new_value_in_a_stored_format_gives_no_verdict` passes. |
| An honest sum that counts as `tampered` | Every policy gives `clear` exactly if there is no flagger. |
| A table holder adds e to m1 and -e u to o1, which adds e K f | The sum fails exactly if the owner flags. It needs an unconfirmed answer, and a corrupted slot gave the same signal in 0.5.0. |

`tampered` had no test in the command line or the console. Both showed it correctly, and now have one.
