# Home committees

## Problem

In 0.7.0 a hash of the query ID selected its committee, and a random number selected the committee of an OPRF request. With four
committees, each gateway therefore sent four small frames where one would do, and each acceptor sent shares to every member.
A prototype without a handover gave member m the committee m mod 4 ([where the time goes](../measurements/where-the-time-goes.md), one pair of runs each):

| separate machines | by ID | home |
|---|---|---|
| 40 members, 100,000 queries/s: verdicts, complete, packets/s of an aggregator | .981, .92, 21,000 | .996, .98, 14,000 |
| 200 members, 20,000 queries/s | .917, .38, 24,000 | .884, .41, 20,000 |

Later runs with alternating periods [gave](../measurements/national-network.md#home-committees-gain) .970 to .973 against .951 to .967 with 200 members, and an eighth fewer packets; a noisier run did not confirm it.

## Design

A member's *home* is a list of committees, and an ID belongs to entry (hash of the key) mod length.
One entry is the usual case, a few spread a large member, and all committees spread it as 0.7.0 did.
A member without a list keeps the hash of 0.7.0, over the committees that are not regional.
The manifest holds the lists, each with the start time of a routing entry. Nodes never compute a balance.

`manifest draft` takes the members in descending order of declared volume, gives each enough entries to stay below a quarter of an even committee's load, and gives each entry the least loaded committee that it may have.
If a committee then has fewer than five members, it doubles every member's least number of entries and starts over. With skew 1, the busiest of 2 to 16 founding committees is within 3% of the mean.
After additions from 1 to 2, 3, 4 and 8 committees it is within 15%, since an entry can only stay or move to an added one.

| option | why not |
|---|---|
| member ID mod count, as in the prototype | unbalanced under skew, and an added committee moves IDs between running ones |
| a set of committees, and rendezvous hashing of the ID within it | shares must be equal, and a member cannot leave one committee of its set |
| entries that take turns every 31 ms of the ID's timestamp, so that a spread member's tick stays in one frame | built first, and safe for P2. But every responder can compute whose turn a committee has, so spreading then hides nothing: see [privacy](#privacy) |
| the list in the member's entry | a removal deletes it. The member's IDs would then fall back to the hash, and open again at another committee during the 15 s in which the older version still serves |
| a handover between running committees | it would allow rebalancing, but each acceptor would need a durable state for each routing entry, and would stop voting on moved keys during a merge. Not built: an added committee rebalances too |

## Safety

The [handover](committee-handover.md) is unchanged. Its argument uses one property of the owner function:

> **(M)** Take a key, and two versions of a chain that both have, or have had, its member. If they give it different committees,
> the later version's is one that the earlier version routes nothing to. Its first routing entry starts at or before the key's timestamp.

The second sentence matters because a handover reads only the buckets from that entry's start. `check_succession` enforces (M), and every node runs it on every version.

| change | rule | why (M) holds |
|---|---|---|
| none in the routing: rates, regions, quotas or keys are declared anew | the assignments of every member ID below the previous `next_member_id` are a prefix of the new ones, and a further one needs a routing entry of the same version | no owner changes |
| a removal | the same rule, so the assignments stay for ever | no owner changes |
| an added committee, from list to list | for every hash, the new entry is the old one or a committee that this routing entry adds | directly; the hash depends only on the key |
| the same, from the hash over several committees to a list | every entry is an added committee | directly. A hash over one committee is the list of it |
| the same, for a member that keeps the hash | the set grows by the added committees that are not regional; a routed committee's region never changes | rendezvous hashing, as in 0.7.0, with the same weights |
| from a list to the hash | cannot be expressed | |
| several routing entries in one version | each is compared with the one before it | by induction |
| a join | any assignments, also for past entries | (M) does not cover earlier versions, and need not: see below |
| a 0.7.0 chain | formats 1 to 5 have no assignments and no regions | the owner function is bit for bit that of 0.7.0. Its members keep the hash, unless it had one committee or they move to a regional one |

**A newcomer.** Versions before its join give its keys to the hash's committee, which may differ from its home. No value can be chosen there.
A coordinator starts a query only under a version that lists the member, and the value names that version. An acceptor ignores an accept for a version that it
lacks. So every voter's newest version has the assignment, and it votes only if that version gives it the key. An acceptor without the version may promise, which chooses nothing.
A member ID is never reused. An acceptor does vote on a *refusal* for a member that its version lacks, which only a faulty coordinator proposes, and which opens no sum.

**Clocks (P7).** The owner depends on the key and the manifest, never on a node's clock. Clocks only select the committee that pays for an OPRF request.

**Disks (P6).** A node that has lost its manifests waits in its recovery for the newest version that a source has, as before.

### Lost logs and suspect IDs

These rules were written when every member used every committee. Each was checked against members that do not.

| rule | what homes change |
|---|---|
| a gateway checks each run's history before it counts shares | nothing: the check is per committee, and the shares that a member has opened carry the positions that protect them |
| no final answer until k members have checked the newest restart; an aggregator relays a loss that two members report | these need the members outside the home, since a committee may serve fewer than k. **So every member node keeps its pings and its log check on every link.** |
| positions seen by other members protect a node that has lost its own disk | members outside the home see positions only in statuses: twice a second, and at the first vote after a pause. The home's members also see them in shares. A loss of under 0.5 s of votes is thus relayed only if two of the home's members saw it, where any two members sufficed before. At least five members share a committee when homes are assigned |
| an added committee inherits the suspect IDs of all older ones | nothing. It is more than a listed member needs, and a member that moves from any older committee is covered |
| a member's used timestamps and lead | kept for all committees together, so they remain an upper bound |
| "all new queries are refused", and readiness | now look at the home only |

### Review

An independent reviewer, a model, found no sequence that opens an ID twice or renews a budget. It found two other faults.

- **A newcomer could be alone in a committee.** An added committee with `--no-homes`, or removals, left one empty, and the next newcomer got it as the least loaded. The least number was checked only in versions that add a committee.
  Newcomers now avoid small committees, and validation refuses both an added committee without members and too few members in a formerly empty one.
- **The manual said that a stopped committee affects only its own members.** Writes still need committee 0, as in 0.7.0, whatever the home.

### Checks

- `a_new_home_is_allowed_exactly_if_no_id_gets_a_second_value` tries 32 pairs of homes on real acceptors, without notice. The 9 that succession allows keep their values, and each of the other 23 gets a second one. So the rule is also necessary.
  Six mutations of it are each detected.
- `simulate --homes`: no violation in 100,000 register schedules, with 75,612 handed-over values. 5,000 system schedules had no violation of safety, and two [refusals of 31 s](../bugs/clocks-ahead-during-restart.md) that the hash has too.
- 600 disaster schedules gave three second answers, from a [bug](../bugs/clock-step-exempts-used-ids.md) that needs no homes and is fixed, and one refusal of 90 s, against the 75 s that they allow (seed 1329).
  It followed clocks that were a day ahead and IDs with a lead of 59 s, and ended by itself. It looks like the same known refusal, but that seed passes with the hash. 400 further schedules showed a gap in the fix, which is closed too, and 300 more had no violation.
- A cluster of release 0.7.0 with two committees answered 60 IDs. After a restart with this build and a new report, all 60 retries got their first answers.
- The random procedures, which add a committee, passed the promise check with seed 1. Their few members are all spread over both committees.
- Not simulated: joins and removals, since the simulator's versions have fixed members. A property test drafts chains with both, and compares the owners in all pairs of versions.

## Quotas and budgets

| resource | who grants it |
|---|---|
| queries | each committee of the home, by its share of the list. Any other grants 1 / count for the IDs that it owns, which are those from before or after a move |
| live and background OPRF rate, daily budget | the same shares, by the committee's clock. They sum to 1. Outside the home there are only the canaries, as many as before |
| import rate and budget | all routed committees, equally, as before. Import frames are large anyway, and the budget is for life, so a move must not renew it |

**Fallback.** A query whose home is down cannot be decided, so it gets no OPRF fallback. Reports must still be saved, which they can be while committee 0 runs. A committee outside the home therefore
evaluates a live request, and charges it to the import allowance. No budget grows or shrinks. The same rule covers the moment of a move, when a gateway's and a server's clocks disagree.
A reserve of 1/8 of the live quota for other committees was rejected: the home would refuse at 7/8 of the stated rate.

A move starts the daily budget of the new home at zero use, so it can grant one further day's budget once. Adding a committee did that for its share in 0.7.0 too.

## Measurements

The simulator, at scale 16. `4-hashed` and `4-homes` are 200 members at 20,000 queries/s on four committees and busy hosts, with 10 members down and seeds 0 to 2. The others are us.toml at 17,000 queries/s
without its failure, with seeds 100 to 107. The build precedes the changes to routing and collection of this release.

| load | verdicts | worst seed | complete | p50, ms | frames a query |
|---|---|---|---|---|---|
| `4-hashed` | .9622 | .9550 | .421 | 168 | 21.6 |
| `4-homes` | .9861 | .9839 | .456 | 167 | 18.7 |
| `us`, one committee | .9968 | .9934 | .966 | 128 | 5.3 |
| `2-hashed-us` | .9993 | .9981 | .985 | 124 | 8.3 |
| `2-homes-us` | .9993 | .9977 | .987 | 123 | 7.2 |
| `2-regions-us` | 1 | 1 | .998 | 111 | 6.9 |

Homes save an eighth of the frames. That gains verdicts only where an aggregator's network is the bottleneck, as with 200 members. Regions shorten five of the seven hops. Their sites in
us-regional.toml were my first guess, and put two organizations at one site in each committee.

**Links outside the home** still carry pings, canaries, observed times and fence reads. Responders and the log check need the pings, and the fallback and imports the canaries. Opening margins are no longer sent there, and a far or slow
committee outside the home no longer enters a gateway's path times, which took each organization's worst node.
Sending a coordinator's announcements of suspicions and slots only to its own members gained nothing (`4-homes`: .9864 verdicts, 18.9 frames), and is not in the code.

## What is not built

- No rebalancing between running committees. A member that grows stays where it is until a committee is added.
- The members of a 0.7.0 consortium with several committees keep the hash, unless they move to a region. Moving them all would leave the old committees idle for ever.
- A member cannot leave a regional committee until another committee is added.
- Removals can leave a committee with under five members. They are never refused for that; `manifest draft` warns.

## Privacy

A responder sees which committee sent a batch. `examples/home_committees.rs` of the privacy model gives the probability that its best guess names the asker of one token, with the workloads' skew of 0.8.
The second figure is the busiest committee's share of the load.

| members, committees | hash | member ID mod count (the prototype) | drafted homes |
|---|---|---|---|
| 40, 4 | .165; .250 | .384; .336 | .213; .250 |
| 200, 4 | .100; .250 | .232; .303 | .199; .251 |
| 200, 8 | .100; .125 | .324; .192 | .202; .126 |

The first build let a list's entries take turns by the ID's timestamp. I had taken that for a matter of P2 alone. But IDs are fresh, and the schedule is public, so at any moment a responder
faces members that are not spread at all: the prototype's column. The large member's batches would also be visibly larger. A hash of the ID, which responders never see, costs frames only for the
few spread members, whose ticks are the fullest.

What remains: repeated queries of one token show the whole home, and a spread member's set of committees can be unique. Spreading every large member over *all* committees would hide that among the large ones.
