# Testing the fence

An independent tester, a model, read [the fence](../design/fence.md) and ran debug builds as real processes on loopback. The machine was overloaded, so no latency was measured.

## Fixed: a revoked `config` ran queries

The tag of `config` names a history, and was applied only after a history check had passed. A check needs a leader. One node of five restarted while committee 0 was down,
and was paused while its siblings revoked `config` and a named token. It resumed without them, and gave 401 for the named token, but ran the queries of `config`: its reads of the fence kept its tokens confirmed.
Release 0.5.0 refused both, and the valid token too.

A node with neither a passed check nor a lease of the store now refuses the queries of `config` if the newest history has its tag. It does not mark the token as revoked:
that mark is permanent and replicated, and a member that has lost every disk needs the token for its restore.

## Limits that the manual lacked

| run | result | in 0.5.0 |
|---|---|---|
| The only node returns to a directory from before a revocation, and is behind. | `config` is valid, and a named token is not. | both valid |
| The same, while no aggregator runs. | The named token lists tokens, and reads reports with `unverified=true`. | not run |
| A backup has `config` revoked, and its only `admin` token was revoked later. It is restored on empty disks. | `config` stays valid as the last `admin` token, and `restore` does not say so. It is [fixed](../design/api-tokens.md#a-restore-that-leaves-no-admin). | the named token was valid again |
| A restore while committee 1 is down. | The reports count, but `restore` retries for 2 minutes, and then fails and says that they do not. This is a known issue. | success within 3 s |
| The paused only node of a replaced member resumes after the new node has revoked a token. | It ran one query with the token, and gave 401 after 0.4 s. | not run |

## What held

- Foundings with one and two committees were ready within 3 s.
- After an upgrade from 0.5.0 with an accepted loss and a revocation, the token got 401. The superseded nodes, started while committee 0 was down, gave no answer and no read.
- Two sites were behind, and accepted the loss in turn. The second ended with history 2, and the first gave no answer and no read through committee 1.
- After the loss of every directory, a revoked secret could not be created again or restored. A new token with its name survived the restore.
- Each aggregator got an empty disk in turn, and then one stopped: the member stayed ready. With all three empty at once, complete verdicts returned after about a minute, as documented.
- With either committee down, or four of a member's five nodes, queries were answered as in 0.5.0.
- Each of 1,619 revoked tokens got 401 at once. With 48 clients, 34 of the revocations got no response, under a client timeout of 10 s. `accept-loss` worked afterwards.
- By reading: fence events are handled outside the query node's lock, and no lock cycle was found. Each change of the tags hashes every active token on the query thread.

Not run: a committee that is added later, a full fence, and a full disk.
