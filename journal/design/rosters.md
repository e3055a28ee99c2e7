# Replacing an aggregator, and rotating key shares

## Problem

0.2.0 refused every manifest that changed an aggregator, so each lost organization permanently reduced the fault tolerance.

## Switching the OPRF shares

Evaluations under old and new shares do not combine. The options, of which only the last was built:

| option | drawback |
|---|---|
| restart every aggregator with its new share | an outage from the first restart until every gateway has the manifest |
| encrypt the new shares into the manifest | whoever copied a node's files, encryption key included, gets every later share |
| stage the share in the node directory; name the roster in each request | the operator must run `config renew` before signing |

The second drawback also applies to the ceremony's channel, which encrypts to long-term keys. Round 1 of a refresh therefore
publishes a temporary key. FROST returns verification shares only for the participants; the others are interpolated.

A gateway switches when it activates the version, after 3 s, and servers keep the old share in memory for 15 s. Requests in flight
finish under their own roster: restarting them under the same request ID could have combined replies of both. The deferred
verification of the last second cannot outlive the old shares, so the gateway drops it and clears its query token cache.

## Quorums

To Paxos, a newcomer is a node with an empty disk whose previous process may still run. Without a roster number, {stale 0, 1, old 4}
and {2, 3, new 4} are disjoint quorums, and the stale coordinator learns the new epoch from heartbeats. Acceptors ignore prepares,
accepts and recovery requests of an older roster. They also ignore recovery requests of a newer one, because a node trusts the
newcomer's CA slightly before its acceptor has the manifest. The newcomer's t sources then all refuse the old roster, which leaves
at most t - 1 acceptors for it. Replacing two aggregators in one version is refused for simplicity; two versions do it.

Putting the roster into the epoch's high bits was rejected: a stale coordinator adopts any epoch that it sees.
