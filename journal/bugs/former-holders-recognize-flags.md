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
| **Also refuse them 6 s after a majority of relays has chosen newer tables** | Covers partial changes. Each relay names its choice with each status, and one relay can neither raise nor hold back the floor. The 6 s let other coordinators' leases end. |

A node that starts with the version waits no 6 s, so that a restart gives no further time. A wrong floor would cost no answer: the member declines, and is covered from the older tables.
The message is not sent under version 1, and is otherwise 2 bytes every 3.5 s for each node and relay.

**Tests.** `flag_keys_below_the_floor_are_refused`, `every_node_drops_flag_keys_once_no_plan_uses_them_and_again_after_a_restart`, `flag_keys_stay_while_the_owner_has_published_no_newer_tables` and those of `flag_key_floor.rs`.

**What remains.** Until the owner has rebuilt its tables, its cover needs the old keys: `known_issue_flag_keys_outlast_a_partial_change_of_holders`, whose owner never rebuilds. The floor is not stored,
so a restarted node lacks it until a majority of relays has chosen tables of its member.

## A smaller loss

`flag_key_versions` shows every member when an owner that was absent during a manifest change returns. Any querier can attribute a change at that moment to it,
as only holders could before. `known_issue_a_batch_shows_every_member_whose_tables_precede_the_manifest` shows it. These options were worked out on paper, and none was built.

| option | result |
|---|---|
| A salted commitment for each member | The digest must bind every member's key version, so each recipient needs all commitments. At 16 bytes, that adds 640 bytes to each of 40 copies of a batch, as much as 20 tokens, and 3.2 KB with 200 members. |
| A Merkle root, with a path for each recipient | 16 (1 + log2 n) bytes and a salt for the recipient, and as many for each owner that it covers. But each copy is then another message, and acceptors need the root. |
| Either, only while some tables are older than the manifest | The change of size would show the return of the last such member, though not its name. |

Each changes the size of batches, on which the schedule's timing tests depend, and there was no time to repeat those. It stays open. The verdict's count of live members shows the same moment without the name.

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
