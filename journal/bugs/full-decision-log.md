# A full decision log was never deleted

**Found by** an independent tester of the query path, a model. A peak filled the aggregators' disks. 45 s after every decision had expired, all
queries were still refused, also after a restart.

**Cause.** Deletion needed a synced watermark, which only a voting acceptor raised, after a recovery that needed a new segment.

**Fix.** With under 1 MiB free, an acceptor neither votes nor recovers, and keeps raising its watermark. Marks then overwrite the newest segment's header,
and the marker records them. An opening deletes empty segment files and expired segments. A reserve file was rejected on paper: a disk that is already
full has none.

A later review by a model found that the newest segment was never deleted, so a disk with room for only one stayed full. On a full disk, that segment is now
cut down to its header once its values have expired.

The independent tester of the core, a model, suspected that a segment with only marks is never cut. On processes with 1,170 KiB of space, the padding of a recovery's segment
left under 1 MiB, and none of 60 queries in a minute got a verdict. Such a segment is now cut too. A disk that small then takes values once in each retention period.

**Cost.** One `statvfs` every 100 ms. A copy-on-write file system still needs a free block for the header.

**Tests.** `committee_with_full_disks_votes_again_once_its_values_have_expired`, `full_disk_takes_marks_without_growing_and_deletes_expired_segments`,
`full_disk_truncates_its_newest_segment_once_that_has_expired`, `full_disk_truncates_a_newest_segment_that_holds_only_marks`.
