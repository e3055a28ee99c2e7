# Levels while a scoring service has not answered

## Problem

In 0.3.0 an identifier had level 1 until the service answered. With the service stopped, five reports gave a complete verdict with
level 1, and so did every identifier after a switch to a service or an upgrade from 0.2.0. The choices below were made by argument.

## The floor

| option | why not |
|---|---|
| compute the floor in lookups only | Replicas of two releases would track different base levels for one shard, and publish wrong deltas. |
| the leader writes provisional levels as a reply | It comes after the acknowledgement, and each one voids the service's reply in flight. |
| store the higher of the level and the floor | A retraction could not lower it while the service is down. |
| apply the floor after any change | A retraction would raise a level that the service has set low. |
| leave the member out while anything is unscored | One new report would remove all of its levels. |
| a new replicated scorer, with a mark in the entry (kept) | |

The entry's three bits had three unused values, which now mean "2, 3 or 4, and older than the latest report". The index format is
unchanged. The leader replicates the new scorer only when every peer has negotiated `nilhaven-store/3`. Only then does the directory get
format 3, so a member with a built-in scorer is not affected.

## First sweeps

A sweep of 350 million identifiers takes five hours at the rate limit. After a switch, the previous scorer therefore stays in effect
with its shards, and all levels change in the entry that ends the sweep. After 0.2.0 there is no previous level, so the member is left
out. Withholding the leader's position, as retokenization does, would have refused reports for those hours. The publisher gets no
levels instead, withdraws, and acknowledges writes.

## Identifiers that the service refuses

One of them stopped a sweep for ever, and with it a switch of scorers or the member's return after 0.2.0.

| option | why not |
|---|---|
| pass an identifier after some failures | A service that fails on everything would finish a first sweep with provisional levels. |
| trust the status code | A crash on one value is `UNKNOWN` or `INTERNAL`, as is a lost database. |
| halve the batch once a second, as for timeouts | A service that refuses one type of identifier would take seconds for each. |
| give a passed identifier an unscored row | It changes the state machine, which replicas of 0.3.0 share. The next sweep retries it anyway. |
| bisect at once, with another of the store's identifiers as a control (kept) | |

A store whose identifiers are all refused cannot be told from a broken service, and still waits.

## Retokenized identifiers

Services for 0.2.0 map tokens to cases, and learn tokens by polling or when they save a report.

| option | why not |
|---|---|
| wait before the first sweep | The polling interval is unknown, and some services never poll. |
| the higher of the former and the new token's level | The fallback for the unknown one can exceed the case's level, for good. |
| the former token's level for a fixed time | Wrong as soon as the service has replaced its map. |
| ask for both, and for a random token if they differ (kept) | |

The random token gives the fallback, which identifies the answers that come from a case. It needs no state besides the former tokens,
which a retraction erases. A service that restarted during the upgrade may know neither token, so sweeps also repeat at doubling intervals.

Not solved: a polling service is also asked about a new report before it knows the token.
