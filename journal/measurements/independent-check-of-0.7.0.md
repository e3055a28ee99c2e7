# The independent check of release 0.7.0

The independent tester of the release, a model, wrote none of the product. It checked a release build of **f322d12f**, and found **no lost report, wrong sum or second answer** beyond the known expiry under a cover.
It found two smaller bugs, which are open. The machine's load average was 90 to 460 on 32 cores, so this check says nothing about the 200 ms.

## Method

A recorder sends every kind of write and read to real processes under overlapping random faults, and a checker compares each response with the report versions that were possible at its time.
Both come from earlier testers, and are not in the repository. This check added disk faults, common clock errors, imports, rebuilds, approvals and audit pruning, and rules for P3, P5 and missing responses.

There were 16 histories with new seeds, 15 of them with faults: 281,337 requests, 4 to 9 members with 3 or 5 nodes, 3 or 5 aggregators, and one or two committees.
The checker reported all 41 deliberate corruptions. One needed a second history, since the first had no import.

## The promises

| promise | rule | cases | violations |
|---|---|---|---|
| P1 | A verdict has at least k live members, and probe identifiers confirm its count. A refusal has no sums. A running node responds. | 52,315 verdicts; 46,054 refusals | 4 missing responses |
| P2 | All final answers to an ID have the same bytes at every node. Other identifiers get 409, and no answer expires early. | 27,889 repeated answers; 2,767 conflicts | 0 |
| P3 | A node's memory and files have no identifier that only other members have sent. Its files and its log have none at all. | 129 processes at the end of their histories; the scan found 205,874 own identifiers in memory | 0 |
| P4, sums | Each sum has every counted member's writes from 5 s earlier, once, and nothing else. `complete` is right. | 394,142 sums with the probes, 116,805 of them with one allowed value above 0; 15,460 covered and 1,057 incomplete verdicts | 0; 210 known |
| P4, durability | Receipts, reads, searches and each node's final export reflect every acknowledgement. No write is applied twice. | 110,631 acknowledged versions; 375,938 records | 0 |
| P4, flood | The same for fixed levels, with bursts of 3,000 queries/s offered | 52,336 further verdicts | 0 |
| P5 | Within one membership, no combination of a querier's counted sets isolates another member. | 183 sets of 99 queriers | 0 |
| P6, P7 | Those rules hold under every fault, except that an ID may get 410 or 422 while the committee's clocks are wrong. | 816 faults; 2,186 such rejections | 1 rejection that the rule lacked |
| purges | Only expired, unsuspended reports are erased. | 583 purges; 237 compactions | 0 |
| backups | After the loss of all disks, a restore or a rebuild from an export meets P4. An older backup changes nothing. | 20 backups; 14 restores, 9 after a loss; 2 rebuilds; 114 imports, and 40 killed ones | 0 |
| scoring | Levels follow the scorer and the maximum age. | 2,185 sums of a scoring service; 9,219 verdicts with an exact maximum age | 0 |
| disputes, details | Every flagger gets the dispute. Decisions, counts and flag details are right. | 2,854 decisions; 10,467 readings of a count; 4,154 details | 0 |
| outcomes | Every node has the exact totals. | 4,035 requests | 0 |
| tokens | Scopes, expiry and revocation apply. | 13,600 uses; 773 revocations | 0 |
| approvals | A grant stays listed, and a withdrawn one does not. | 8,839 | 7 |
| audit | Each request has one entry in one unbroken chain, and pruning removes only what was asked. | 103,091 entries; 30 prunings | 2 |

## Faults

| kind | count |
|---|---|
| SIGKILL; SIGTERM; pauses; cut or delayed links | 405; 137; 52; 65 |
| starts on an old disk; on an empty one; after a reboot; attestations | 76; 76; 35; 8 |
| syncs of 50 ms to 5 s; full disks and failing syncs or reads | 61; 41 |
| one wrong clock; one error of up to 40 days at a member, the committee or all nodes; jumps to midnight | 20; 9; 2 |
| losses of all of a member's disks, which return or are restored; signals to `backup --follow` | 11; 20 |
| changes of the membership; replaced aggregators; added committees; other manifest versions; changes of the scorer | 2; 2; 1; 39; 3 |

Scripts added five rounds of reboots and rollbacks of whole committees, and one restore of all volumes. No ID got a second answer.

They also lost disks [between the handovers](../bugs/loss-between-handovers-answers-again.md) of an added committee. Before that fix, on bc19d352, 28 of 48 IDs got a second answer.
On f322d12f all 48 got 410, with empty and with old disks. The added committee refused new IDs for about a minute.

## Violations

| count | what happened | class |
|---|---|---|
| 2 | A store on empty disks acknowledged a grant of an approval. When the real disks returned, its audit entry was gone. A script shows that the grant is lost too, and that a plain restart keeps both. | **new bug**: such a grant is not as durable as a report |
| 7 | That store, and a node that was cut off from the aggregators, listed the approvals with status 200 and without the earlier ones. They were listed again afterwards. | part of that bug: the manual says only that they are not honoured |
| 3 | A node refused connections 6 s after its start, just after a stall of the recorder of 5 s. | probably the machine's load |
| 1 | The stalled recorder sent a connection's first request after 11 s, and the limit is 10 s. | the recorder |
| 1 | A query without a client's ID got 422, 0.2 s after the committee's clocks had returned from 40 days ahead. | availability, which P7 allows |

The other **new bug** showed in a trial, and a script repeats it on f322d12f and on 0.6.0: while the committee's clocks are over a day behind, [valid saves get 422](../bugs/slow-committee-clocks-reject-saves.md).

## Notes

The checker counts these apart.

| count | note | class |
|---|---|---|
| 210 | A covered member's report counted after its expiry, with `may_include_expired`. | known issue |
| 1,366 | An ID without an answer got 410, in three histories. | Documented after reboots and attestations. In the other two, most aggregators had restarted without an intact marker, after failed syncs or on two rebooted machines and two old disks. The manual names only reboots. |
| 35; 7; 2 | A dispute was listed late after a restore; `order=newest` lost its order; flagged queries were missing under wrong clocks, with `missing_until`. | documented |
| 1,801; 31; 10; 4 | After the last fault, queries were refused, verdicts were incomplete, flag details were refused, and other requests got 503. | The first three are probably the load: of up to 150 refused IDs in each history, none stayed refused in serial retries. The three 503s that were examined were purges that needed `confirm-time`. |
| 95 | A response was late while the recorder did not stall. | not judged |
| 26; 22; 65; 82 | Outages and starts of over 20 s; nodes with a fault in their final status; nodes with errors in their log | Only samples were traced. Those matched injected faults, the load, or Raft's messages at a stop. |

The previous tester had relaxed three rules. The audit chain is checked again at a removed member, as far as it was read. The other two, on flagged queries over 24 hours old and on disputes after a restore, agree with the manual.
One more was relaxed after a trial: a member that has accepted a loss votes again on an open dispute, which lowered one count from 3 to 2. No history of f322d12f needed that.

## Not checked

- The 200 ms, throughput, the brief's scale, separate machines, and real power cuts: a kill keeps the page cache.
- That no node holds another member's *score*, identifiers in frames or in decrypted stores, the acceptors' votes, and which members were live. `tools/promise_check` did not run on this commit.
- P5 across memberships, cheating organizations, and memory snapshots.
- The upgrade, backups of earlier releases, and a restore from a backup that lacks acknowledged writes.
- The client libraries, `screen`, the console, identifier types other than `device`, TLS for clients, single sign-on, the enforcement of approvals, quotas, key rotation, and changes of k or the cohort size.
- The flood's 19,631 requests that got no response within 3 s, while nodes were killed and the machine was saturated, were not classified.
- Faults overlapped at random, for about two minutes in each history, so many pairs of them did not occur.
