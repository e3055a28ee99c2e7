# The details of a flag

## Problem

A verdict did not tell staff whether an identifier was today's mule or an old first-party case. Counts by category reveal more than a sum of levels, above all over a cohort:
if one of a pair never files a category, the pair's count is the other's. So details must be over all members or none, and need everybody's consent.

## Options

Only the last was built.

| option | cost |
|---|---|
| Details in every verdict | Nine times the lookups, and the counts of omitted cohorts. |
| A second kind of query, with covers from a second table (the design review's proposal) | It answers in 200 ms and during an absence. It needs a table of at least 1.2 times the first at every holder, and changes to batches, votes and the decision log. |
| **Masked sums at the relays, as for a dispute's count** | Nothing changes in the query path or on disk. It takes a poll interval, and fails while any member is down. |

Staff ask rarely and can wait a second, so the last costs least. Complete sums need no agreement on a responder set, and a repeated request shows no more than a repeated query, so no answer has to be durable.

## Choices

- **Consent is a declaration in the member's signed enrolment.** As a weakening to approve, it would have taken a member that declines out of all verdicts.
- **Each member judges recency by its own time.** An asker that named the day could find a confirmation day by bisection.
- **Reports with their own level** have no category or day in the index, and finding a token's reports takes a scan. `unspecified` counts their members, so that zeros elsewhere do not mislead.
- **Answers have random nonces,** cached for 20 s. With a nonce derived from the facts, a relay that replays an inquiry would see when a member's facts change.

## Times

One run with the test profile on a busy machine: 5 aggregators, members of one node, round trips of 10 to 40 ms. No request failed.

| members | 10 requests in turn | 200 at once |
|---|---|---|
| 6 | 0.9 to 1.4 s | 1.1 to 1.5 s |
| 40 | 1.2 to 1.4 s | 1.2 to 1.5 s |
