# Independent test of coming days, holders' disks, staged imports and `require_complete`

The tester, a model, had written none of the code. It used debug builds of real processes, with a preloaded library for the wall clocks, and ran each case once
unless a count is given. `cluster up` leaves a `clock.json` with the real time, which must be deleted, or the nodes rightly ignore the shifted clocks.

## Fixed

- **A returned member's cover could miss the next midnight.** The promise of 71 hours assumed that the hourly rotation had run. A member returned after three days, 30 s before
  midnight, and stopped again; its report of that midnight kept counting. A shard from before the day of an hour ago is now outdated, like one before a commit, so it is
  rebuilt while versions continue. The rebuild waits for the look-ahead, whose corrections could overflow the delta. Rebuilding at midnight itself would send all members' tables at once.
- **A scoring service ended the cover after an import.** Of 700,000 identifiers, over 460,000 were unscored at the commit. Their levels overflowed the delta 13 s later, and the member
  was uncovered for a rebuild, here 2 s. With a backlog of over 65,536, calls now wait for a rebuild as staging does. The same import then stayed covered, and was scored no later.
  Sweeps are not paced: by calculation, a new model would take the largest bank two days instead of five hours. A commit that waits for the service would fail during its outage.

## Open

- **Holders with an unconfirmed time apply midnight late.** All machines rebooted with an outage of an hour, and only the owner confirmed the time. Its cover still counted a report after its midnight.
  A holder without expiring reports stays ready, so only `nilhaven status` shows the need to confirm. While some holders had confirmed, verdicts omitted the owner.
  After a step of all clocks, coordinators also logged such holders as faulty. To follow the wall clocks would break P7. Not tried: put the owner's time in each version, and let holders add their monotonic time.
  That helps if the owner has published since the outage. [Fixed later](../design/time-in-doubt.md).
- An expiry 2 s after midnight waited behind midnight's 280,000. Ten seconds later, one batch in which the running member was late and covered still counted it, with `may_include_expired`.
- The upgrade of 400,000 reports that expired at the next midnight built shards before the look-ahead had finished, and so withdrew a second time, for 2 s. Midnight was then exact under a cover.

## What held

| case | result |
|---|---|
| A save, and at once a stop or a kill; 14 times, and 8 times on 0.5.0 | Complete verdicts lacked it for at most 1.5 s, and 1.3 s on 0.5.0. P4 allows 5 s. That can fail a script's set-up which reads the first verdict. |
| 300 random reports on 160 identifiers with decay, own levels and nine expiry times, 200 of them staged; 120 retractions and amendments; the leader killed around the commit | Equal to a model: live, covered, just after midnight, after a crash of all other nodes, one and two days later, and after the return. Three days later the cover was late, as documented. |
| 280,000 expire at midnight during an import of 140,000, and 280,000 more 50 s later | Live answers were exact, and every verdict was complete. The second expiry ended the cover for 14 s, as documented. |
| Three nodes killed 1 s after 200,000 expire at midnight, and stopped 0.4 s after 200,000 more, during an import | Every verdict was complete, and midnight's reports never returned. The later ones counted in the cover, with `may_include_expired`. |
| Two concurrent imports; all three nodes killed during a third | All finished without a rerun, and the sampled identifiers counted. |
| One identifier with 20,000 expiry times in 40 s | It stayed live and covered, and became clear at the last one. |
| The clock of one holder or aggregator two days ahead; that of the owner or of two aggregators 25 s off | No sum changed. With all aggregators 25 s ahead, a report expired early, which the tolerance of 30 s allows. |
| All clocks step by hours or days while the owner is down | The cover follows the observed time, like a live member, and the new time once the holders confirm it. |
| Old or corrupt files at one holder; old files at all | Covered and right; omitted, and `require_complete` refused until a retry of the same ID was complete. |
| A full tmpfs as every holder's `standby/` during an import | Covered throughout, and after a crash of all holders once there was space. |
| An owner restored from nothing beside its holders' disks | After a crash of all members, the cover had only the restored reports. By reading, a lost session never counts, because a minimum allows only its own. |

The changes of the earlier tests weakened no check without a reason.
