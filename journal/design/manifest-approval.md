# Members' approval of weaker manifests

## Problem

A majority of aggregators could lower k or `cohort_size`, and members installed that with an INFO line.

## What needs approval

Lower k, lower `cohort_size`, cohorts other than those of the stable assignment, and a new organization under a named holder's name.
Joins, removals, and the cohort and holder changes that follow from them do not: each join changes the holders of eight members, and
would take them out of every verdict. A colluding majority of aggregators can remove all masks anyway, so approval protects against a
decision that a member did not agree to, and not against that majority's own curiosity.

A version is compared with the last approved one, not with its predecessor. Otherwise a second, empty version would clear the condition.

## Where the approval is stored

| option | drawback |
|---|---|
| refuse to install the version | the member loses its own queries after 15 s, and later certificate changes |
| members' signatures in the manifest | an approval after publication needs the aggregators to sign again |
| the replicated store | a store that waits for recovery could not be approved |
| a file on each node, by manifest hash (built) | the command must reach every node, and fails unless it has |

By hash, an approval can precede publication, and then nothing is interrupted.

## Chains of 0.2.0

Requiring approval of past changes would stop every member of such a consortium at the upgrade, for a version that they had already
scored under. A node without the file approves the version that it starts with, and writes the file before it installs another.

## What failed

The first build reported an unapproved node as not ready. The end-to-end test waited for it after a restart, which showed that a load
balancer would also have stopped sending it reports.

It also relied on the member withdrawing its coverage, which a member that is down cannot do. The owner's signed minimum now states
the k and cohort size that it approved, and aggregators cover it under nothing weaker.
