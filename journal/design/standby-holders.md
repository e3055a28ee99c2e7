# Which members hold for which

## Problem

Every node must derive the same holders from a manifest, including one of 0.2.0. A table holder keeps up to 2 GB per owner, and
every change of an owner's holders rebuilds and resends all of its tables. So the rule must be balanced, and must move little
when a member joins or leaves.

## Options, for 40 members

Only the last was built. The other figures are calculated.

| rule | table duties per member | after one member leaves | pairs that hold both kinds for some owner |
|---|---|---|---|
| rendezvous hashing for each owner | binomial with mean 4; about 9 for the busiest | one holder of about 8 owners; a holder can change kind | 56% |
| fixed kind for each member | 8 for half of the members | no holder ever changes kind | up to 51% |
| ring, kinds alternating along 8 successors | 4 | up to 7 holders of one owner change kind | 21% |
| ring, successors hold tables and predecessors keys | 4 | one holder of 8 owners; no change of kind | 36% |

Every rule has 16 such pairs per owner, so fewer pairs means more owners per pair. A change of kind is the dangerous event: the holder
would have both halves of any shard that outlived it. With fewer than ten members the two arcs of the ring meet, and kinds do change.
The publisher therefore rebuilds every shard when its holders change.

## Cohort mates

The ring ignores cohorts. A mate that stops while the owner is uncovered already lets a colluding querier isolate the owner, so
excluding mates removes no colluding pair, and preferring them would tie holders to every change of cohorts.

## Members that run an aggregator

Names and keys are unique across roles, so a manifest cannot tell that two enrolments are one organization. The member declares it,
and the signers see that in the review. A 0.2.0 manifest has no such declaration, which makes it an upgrade step.

## The manifest format

Hashes of format 1 cover postcard, in which an omitted field is ambiguous. A manifest or enrolment that uses a new field is hashed as
compact JSON under a new context; one that uses none is still format 1, byte for byte. That needs no second set of types.
