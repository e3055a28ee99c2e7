# A purge that found nothing was acknowledged without a witness

**Found** by the model test, which a model wrote. After a purge with nothing to purge, all disks returned to copies from just before it. The store called itself current, and lacked the purge's audit entry.

**Cause.** An empty list of operations passed no write gate. The same path serves the repetition of a purge that was committed and then got 503: it found nothing, and got 200 although the erasures had no witness.

**Fix.** A page without purges waits for a barrier.

**Cost.** Such a page takes up to a second, like any other, and gets 503 while writes do.

**Tests.** `repeated_purge_is_acknowledged_only_with_a_witness_of_its_first_attempt`, and `old_disks_have_each_kind_of_write_or_are_behind`.
