# Recorded histories of home committees and of a lagging time

By an independent tester, a model, who wrote neither feature. The recorder and checker are those of the [check of 0.7.0](independent-check-of-0.7.0.md), and are not in the repository.
They run real processes, log every request and response, and derive from the writes which sums and records are possible at each moment.
The machine's load was 120 to 540 on 32 cores, so nothing here says anything about the 200 ms. The builds were b9aba594 and 8c5275ba.

## Promises that the check of 0.7.0 lacked

| source | promise | how it was checked |
|---|---|---|
| P2 | An ID keeps its answer when its home changes. | The signers' clocks are behind, so a routing entry starts up to 25 s in the past, and moves IDs that have answers. Every query reads a level that changes each 0.7 s, so a second opening would usually differ. |
| P6 | Any node may return with an old or empty disk. | Manifests, `clock.json` and `openings.json` are now rolled back with the data. Before, only the data was. |
| setup.md | A committee's outage affects only its own members. | Counts by member while one whole committee is stopped. |
| report-store.md | With a gap of 30 s to a day, queries and saves resume without an operator. | Every node must become ready. |
| | Every verdict then says `may_include_expired`. No other one without a covered member does. | Both directions. |
| | A report keeps counting until the observed time reaches its expiry, and no live one is hidden. | The allowed sums shift by the gap, but only for a verdict with the flag. With a gap of over a day they do not. |
| P5 | Live and covered levels are equal. | Each member has a report that expires at midnight, and one a decaying one. A level that has fallen may never return. |
| report-store.md | Audit entries and disputes have the wall clocks' time. | Neither may precede its request by over 2 s. |

Five rules of the old checker were relaxed, each only from a cut until its confirmation has reached every node, and as `docs/report-store.md#time` now says:
the flag without a covered member; expiry and decay in a flagged verdict; a record's state and what a purge must erase; a dispute's delivery to a member whose report expired in the gap; and how late a decision counts as a review.
Five corruptions of a history were each reported by the new rules. In the first history that I tried, one of them was missed: it fell within the 20 s by which the gap is unknown.

## Results

Members have three nodes, and committees three aggregators. Faults are kills, pauses, partitions, delays, reboots, and old or empty disks, several at a time.

| history | requests | verdicts | repeated final answers | violations |
|---|---|---|---|---|
| 10 members, 2 homes, whole committees stop | 17,073 | 3,960 | 2,755 | none |
| the same, and a committee loses most of its logs | 30,068 | 6,737 | 3,330 | one read's audit entry, lost with both of its disks, as `docs/audit.md` allows |
| a second committee is added | 15,283 | 4,730 | 3,737 | none |
| 0.7.0 with 2 committees upgrades, and adds a third | 26,417 | 6,476 | 4,458 | none |
| two committees are added, with spread members and one wrong clock at a time | 67,871 | 13,390 | 7,476 | none |
| a regional committee is added, with slots and 13,470 further verdicts | 15,933 | 5,086 | 3,786 | none |
| cuts of 2 h over a lagging midnight, and of 40 s | 49,556 | 8,058 | 4,371 | 26 backdated audit entries |
| cuts of a day less 120 s, and a day plus 60 s, with old disks | 45,475 | 4,356 | 1,831 | 39 of them |
| 2 committees: a cut until just before midnight, and two of 20 s | 38,319 | 5,690 | 3,753 | 4 of them |
| a cut of a day less 15 s, and two of half a day | 32,589 | 9,574 | 3,787 | none |
| 2 homes: cuts of 2 h and a day less 60 s, without other faults | 17,661 | 5,723 | 2,698 | 3 of them |

None of 578,512 sums was wrong, apart from the known late expiry under a cover. 1,177 answers were repeated across a backdated or imminent routing entry, and 2,932 across a confirmation.
7,417 verdicts were given while every member lagged, 4,820 of them with a covered member. Without other faults, every node was ready 6 to 7 s after the start, and IDs from up to 4 s after it got 410.
With a gap of over a day, no verdict came before the first confirmation, saves worked, and opening a dispute got 503.

Three later histories, the last two with five aggregators:

| history | requests | verdicts | repeated final answers | violations |
|---|---|---|---|---|
| a committee is added, with a spread member, while committees lose their logs | 18,553 | 3,880 | 2,466 | none |
| cuts of 10 minutes and almost a day, with one wrong clock at a time | 27,094 | 8,555 | 3,705 | none |
| 2 homes with slots and 56,097 further verdicts; every node stops or loses unsynced writes | 26,282 | 6,297 | 3,317 | one read's audit entry, as above; 9 entries that were 13 s early |

Those 9 entries are from a node that had lost the aggregators. It then uses its observed time, which two short cuts had left behind by less than the 30 s within which clocks agree.
The further queries of that history got 1,739 responses with 410. Their simpler checker cannot tell the documented ones after a reboot from others, so they are unchecked.

## Finds

1. **A confirmation backdated audit entries** by the gap, for about a second, in four of five histories. A node put its own time into an entry only while it was in doubt.
   Once it had the confirmation and its leader did not, the entry got the leader's lagging time. The requesting node now always supplies the time.
   The earlier test had one node, so requester and leader could not differ: `entry_is_not_backdated_before_a_confirmation_reaches_the_leader` has three.
2. **A newcomer could be a committee's only member**, so that each of its batches named the asker. `--no-homes` added a committee that nobody used, which was then the least loaded. Found by reading, and fixed.
3. **The manual said that a home's outage affects no other member.** With committee 0 stopped, no member's write was acknowledged, since it has the relays and the fence. That is as in 0.7.0, and the manual now says so.

Reading the [safety argument](../design/home-committees.md#safety) against the code gave no sequence in which an ID has two owners, a budget is renewed beyond the stated day, or a member is refused for good.
Budgets were only read: the histories' members have budgets that they cannot spend.

## The tests that the lagging time changed

| test | judgement |
|---|---|
| `holders_with_unconfirmed_time`, now with a gap of over a day | As strict, since a cover by the observed day still gives a wrong sum. Its former gap is now allowed to count, and `power_cuts.rs` checks the flag there. |
| the simulator's checker | Weaker: it took the flag from the value under test, so a coordinator could set it without a cause. It now takes it from the members' replies. |
| the clock tests in `nilhaven-time` | All remain. One no longer passed its clock through the file format, where an empty `aggregator_starts` must differ from an absent one. That is restored. |
| `tools/promise_check` | It required the flag exactly with a covered member, which is wrong after a real cut of most machines. `--faults` can now name that period. Its own scenarios have no such cut, and keep the exact rule. |

## Four more, on e391170e

With new seeds: lost logs; an added committee with a spread member and slots; two power cuts; and an upgrade of 0.7.0 with an added committee. They had 74,794 requests, 247 faults and 21,609 verdicts.
13,199 final answers were repeated, 932 of them across a routing entry and 492 across `confirm-time`. There was no wrong verdict and no second answer.

**One check failed.** Two new IDs got 410 about 1 s after their node had restarted from an old disk, 38 s after a cut. That resembles a known issue, but its cause is not confirmed.

[A patch](../patches/history-recorder-with-homes.patch) has these additions to the recorder and checker that tested release 0.7.0.
