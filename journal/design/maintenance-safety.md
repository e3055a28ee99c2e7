# Safe maintenance

## Problem

An operator who followed the manual could leave its member uncovered, or get another member's queries refused:

1. After an import of one row or a purge of one report, the status showed `by 4+3` for up to 2 s although the member had withdrawn. The flush
   at shutdown counted as done during those 2 s, so the member stayed withdrawn for its whole absence.
2. Every purge restarted the 2 s, so frequent purges kept a member withdrawn: for 13 minutes in one run.
3. A new member changed the kinds of holders, which discarded what they held for a member that was down.
4. "Safe for maintenance" counted only the member's own holders. With one of six members down, stopping a second got all queries of a third
   refused, while the aggregators showed every running member as healthy.

## Withdrawals

| option | result |
|---|---|
| publish a version at once for each small import | rejected on paper: holders keep five versions, so a faster pace evicts the one that coordinators use |
| withdraw only when the delta overflows | rejected on paper: the first batches of every real import would wait a second each, up to 65,536 changes |
| a threshold on one batch's size | rejected on paper: a client that sends small batches in turn would be held to one a second |
| a leaky bucket of 256 identifiers that drains at 8 a second; purges do not count | built. Expired reports change no level |

A relay now pushes a status when it learns of a withdrawal, before it syncs it, so the status changes before the write is acknowledged.

A stopping leader ends the wait for further imports, starts no withdrawal, and waits up to 8 s for a version. It flushes again after its HTTP
server has drained, because a request in flight may write after the first flush.

## Advice

A member cannot compute the effect of its stop: it must not know who is absent. Each relay's node therefore applies the coordinator's own
rules to every querier, once for each member that might stop, and sends that member one of four results. The member shows what a majority says.
The same function, with nobody stopped, gives the aggregator's forecast for each member's queries.

With six members, two hold a member's keys. Only the three pairs that are opposite in the ring can be down together without harm; the old
rule, two holders of each kind, missed that the stopping member may itself be one of the last two holders of the absent one.

The advice reserves nothing. Two members that read it in the same moment can both stop. A lease would close that gap, but needs a request
that the documented steps do not have, and a member that crashes takes none.

## Holders that change their kind

With up to nine members everybody holds for everybody, so a newcomer displaces no holder, but moves the boundary between the kinds.

| option | result |
|---|---|
| refuse to publish while a member is absent | rejected: a member's node cannot know that, and one dead member would block every admission |
| an assignment that never changes kinds | rejected: nodes of 0.3.0 derive the assignment from the manifest too |
| every former holder keeps answering | rejected: a member that is no holder any more could go on forging covers with an aggregator |
| a holder keeps its earlier kind until the owner publishes again, while it remains a holder | built. It gives no pair of parties anything that the threat model does not list for a holder |

From ten members on, each newcomer displaces at most one of an owner's eight holders. Three newcomers in one version can therefore leave an absent
owner with one holder of a kind, if all land on the same side of it.

My first guess at the cause was that a new manifest voided the minimum. Runs with six and eight members showed the absent member still covered. They
also showed that a newcomer that has not started takes its whole cohort out of verdicts, so the manual now has it start first.
