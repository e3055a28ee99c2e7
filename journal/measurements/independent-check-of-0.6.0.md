# The independent check of release 0.6.0

The independent tester, a model, wrote none of the product, and worked from the manual. The 32-core machine was shared.

## The promises

`tools/promise_check` ran all 35 scenarios on a release build of f0e2546a, with 6 members, 5 aggregators and round trips of 10 to 40 ms. It now also checks disputes, outcomes, flag details and the audit log, and interrupts snapshots.

| | quiet machine | beside the CI |
|---|---|---|
| load average | 8 to 12 | up to 157 |
| scenarios | 8: pauses, stops and partitions of members, uplink nodes and coordinators | the other 27; also 3 again with three nodes, and 2 at 400 query cases a second |
| clusters; first seeds | 4; 9001 | 7 with five nodes a member, 2 with three; 9101, 9201, 9301 |
| query requests; final query IDs | 42,195; 16,234 | 194,274; 58,265 |
| sums checked; flag details | 128,273; 322 | 459,903; 1,127 |
| acknowledged reports; amendments; retractions; decisions of disputes | 3,397; 1,229; 991; 126 | 322,447; 8,615; 6,707; 1,222 |
| **violations of P2 to P7**, or about disputes, outcomes and the audit log | **0** | **0** |
| P1: late at a node that was not paused | **0** | 12,119, all while the client stalled too |
| P1: late by no more than the node's pause, a known issue; later than that | 206; 0 | 1,187; 46 |
| P1: failed connections | 0 | 12 |
| incomplete verdicts where all should be complete | **6 of 10,844** | not judged |

**The check fails on consistency, and on P1 when the machine is overloaded.** Five of the six verdicts came when a member paused 0.7 s after another had resumed from a pause of 1 s, which resembles the
[known issue](../bugs/ready-holder-is-not-asked.md) of a holder that has just returned. The sixth came during a partition. All said `complete: false`.

Earlier builds of this release gave no violation of P2 to P7 in over 330,000 further sums. Not run: separate machines, power loss, several committees, and rates at which gateways use ticks and slots.

## The upgrade from 0.5.0

A running consortium of the 439aec3 executable, with members of 3 nodes and 3 aggregators, was upgraded to f858dd56 as the changelog says. Each is one run, at load averages of 66 and 104. Times are from the stop.

| store | first verdict | complete verdicts |
|---|---|---|
| 20 million identifiers in 6 members, the largest with 5.8 million, in reports of 1,024 identifiers; one member was killed three times while it migrated | 13 s | 20 s |
| one member with 5.8 million imported reports of one identifier, and four empty ones | 30 s at the latest | 30 s |

In the first run, each member's export had the same digest afterwards, with its tokens and retractions. 277 stored answers had the same bytes at every node, valid and revoked API tokens kept their state, and
no complete verdict had a wrong sum. A node with 8 MiB of free space failed to migrate, lost nothing, and finished by itself once it had space.

The first run was repeated with f0e2546a on a quiet machine: the first verdict came after 14 s and complete ones after 22 s, with equal exports and 271 equal answers.

**The migration is not in the background.** It takes one core, and converts about 200,000 identifiers a second. By extrapolation, a member with 330 million is missing from verdicts for half an hour. The changelog has the rate.

The cluster tests of the 0.5.0 Python client pass against the new nodes, and so do 11 commands of the 0.5.0 executable. Its `backup` failed at a member that had accepted a loss, where the export of tokens has a further field.

## Earlier reproductions

There are 118 scripts for the bugs of earlier releases. On 7f1f6e30, 110 hold, and none of those that ran shows its bug. Six of the 110 needed an adaptation: `backup --plaintext`, the new fields of `ReportRequest`, or larger
reports in the records' keyspace. One more was repeated after its cluster had failed to start. On f858dd56, all 12 inputs that failed in 0.5.0 were handled or refused, with `--plaintext` for the one that reads a backup as text.

| the other 8 | count |
|---|---|
| need nodes of mixed releases | 3 |
| showed known privacy issues on f858dd56 | 2 |
| **inconclusive**: two parse the former query frames, and one waits for a disk read that did not happen | 3 |

## Jobs from the manual

| job | result |
|---|---|
| OpenID Connect with a mock provider, approvals, client certificates with a revocation list, `keys.command`, a key rotation and a restore of the earlier backup, an expired and renewed node certificate | as documented |
| the eight new identifier types, in 33 other spellings | each matched, or was refused with its cause, or is documented as separate |
| two disputes that suspend one report, with a purge, a restart, and a restore between the decisions | as documented |
| a dispute at a member with 5.8 million reports | listed after 33 s |
| staging and activating three members under queries | every sum fitted its `member_count` |
| five changes of the maximum report age over 46,000 reports, with a kill in each sweep and concurrent amendments; then a restore and a purge | no wrong sum for 15,000 identifiers, live or covered |
| `backup --follow` through kills, a compaction and an import, and two losses of all disks | reports, retractions, tokens and disputes were equal |
| losing three of five nodes, new addresses, and the return of the old three | none of 1,029 acknowledged reports was lost; the old nodes acknowledged nothing |
| erasing by replacing nodes | It works with 275 MiB free, and not with 150 MiB. The manual now says so. |
| 72 members with up to 20 paused, a partition, and two aggregators killed | no wrong or changed answer |

## Bugs

| bug | state |
|---|---|
| A suspended report that was amended to omit the disputed identifier stayed expired after `retract`, so its other identifiers were `clear`. | fixed |
| While one of three nodes received a snapshot, an acknowledged outcome was on two disks only. The two features were written at the same time. | fixed |
| `audit list` and the lists of disputes failed at a closed pipe. The Java client could not list the audit log. | fixed |
| The checker took quadratic time for rejected connections: over 12 minutes for one history, and now 39 s. | fixed |
| On a full disk, `nilhaven compact` waits without a message, and `nilhaven status` names no cause for that or for a failed migration. The log does. | open |
| The command line blames the private key for a client certificate of X.509 version 1. | open |

## Changed tests

The tests of malformed and interrupted snapshots, of compaction on old disks and of a card's erasure are at least as strict as before. So is `check_near_aggregator_partition`, which now asserts at 60 ms too.
