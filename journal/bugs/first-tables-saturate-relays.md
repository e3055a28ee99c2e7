# Changes during the first build multiplied the relays' traffic

**Found by** the [run with two billion identifiers](../measurements/two-billion-reports.md#the-first-start-saturates-the-relays).

**Symptom.** After a first start, the relays stayed full for over 12 minutes, dropped 50 payloads a second, and members withdrew hundreds of times.

**Causes.** Shards were built while the look-ahead was still scheduling the coming days, so each of those expiries became a change. And the first delta took up to a thirty-second of the table,
which doubled the delta and the rotation several times. A full relay only delays shards, but drops versions, and owners then send them through two more relays.

**Fix.** A build of all shards waits for the look-ahead. If the first delta would still need more than one doubling, the owner builds once more. After that it accepts any size, since the rate is then a lasting one.

**Measured.** Real processes on a busy machine, one run each: six members with 6 million identifiers in all, and three relays with `bandwidth_mbit_s = 10`.
Each member saved 16,000 identifiers in the first 13 s. So this shows the second cause; the first has only its tests. The run with two billion was not repeated.

| | before | after |
|---|---|---|
| four members covered after | 70 s | 95 s |
| all covered after | 152 s | 136 s |
| Mbit/s that holders wrote for each relay, from 160 s to 280 s | 4.9 to 6.5 | 1.8 |
| payloads dropped in that time | 50 a second | 0 |
| payloads dropped in all | 10,143 | 35 |
| covers that ended again | 1 | 0 |

**Cost.** The first cover comes later by the look-ahead's catch-up, which took 70 s with 100 million identifiers, and by one more build if changes overflow.

**Tests.** `shards_are_not_built_while_the_store_schedules_the_coming_days`, `store_is_scheduling_until_the_look_ahead_has_passed_the_days_of_a_shard`, `largest_backlog_doubles_the_traffic_only_until_it_fits`,
and `changes_during_the_first_build_do_not_multiply_the_traffic`. The last makes 50,000 changes through the publisher, and gives 3.2 times the idle traffic without its limit.

**Still open:** [changes during the second build too](second-build-backlog.md).
