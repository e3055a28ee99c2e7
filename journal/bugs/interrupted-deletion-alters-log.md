# An interrupted deletion of an expired segment marked the log as damaged

**Found by** the independent tester of the queries' leads, a model.

**How it showed.** One of three aggregators was down, and another was killed within `unlink`. No query got a verdict, and `attest` was refused for a "restored or damaged" disk.

**Cause.** The segment's digest left the marker before the file was removed, so the log held more than the marker. A failed `unlink` did the same, as did the truncation of the newest segment on a full disk.

**Fix.** The marker first names the digest that is about to go, and matches the log with or without it. It subtracts the digest once the call has succeeded.
The tester's proposal, a first retained offset, does not fit: segments expire in any order, since a query ID may be early or late.

**Cost.** A second write to the marker for each segment. **Test.** `log_stays_intact_if_the_deletion_of_a_segment_is_interrupted`.
