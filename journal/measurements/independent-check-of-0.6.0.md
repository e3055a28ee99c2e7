# The independent check of release 0.6.0

The independent tester, a model, wrote none of the product, and worked from the manual. The 32-core machine was shared.

## The upgrade from 0.5.0

A running consortium of the 439aec3 executable, with members of 3 nodes and 3 aggregators, was upgraded to f858dd56 as the changelog says. Each is one run, at load averages of 66 and 104. Times are from the stop.

| store | first verdict | complete verdicts |
|---|---|---|
| 20 million identifiers in 6 members, the largest with 5.8 million, in reports of 1,024 identifiers; one member was killed three times while it migrated | 13 s | 20 s |
| one member with 5.8 million imported reports of one identifier, and four empty ones | 30 s at the latest | 30 s |

In the first run, each member's export had the same digest afterwards, with its tokens and retractions. 277 stored answers had the same bytes at every node, valid and revoked API tokens kept their state, and
no complete verdict had a wrong sum. A node with 8 MiB of free space failed to migrate, lost nothing, and finished by itself once it had space.

**The migration is not in the background.** It takes one core, and converts about 200,000 identifiers a second. By extrapolation, a member with 330 million is missing from verdicts for half an hour. The changelog has the rate.

The cluster tests of the 0.5.0 Python client pass against the new nodes, and so do 11 commands of the 0.5.0 executable. Its `backup` failed at a member that had accepted a loss, where the export of tokens has a further field.

## Earlier reproductions

On f858dd56, 104 of 116 scripts for the bugs of 0.4.0 held unchanged. Two more need a build of the Rust client, and were not run. All 12 inputs that failed in 0.5.0 are handled or refused.

| the other 12 | count |
|---|---|
| hold once their backups have `--plaintext`, or once their reports are large enough to fill two table files | 4 |
| need nodes of mixed releases | 3 |
| show known privacy issues | 2 |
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
