# Six covers in a million do not decode (open)

**Found by** the [measurement of the words](../design/flags-that-cannot-be-cancelled.md#cost).

**Symptom.** The verdict omits the absent member and its cohort mates, and says so.

**Cause.** The holders compare 21-bit hashes, which can collide, and a random word can look like a codeword. Both depend only on the batch, so a second pair of holders fails alike.

**Why it stays.** These options were argued, and none was built. Any length of the hashes leaves some rate. A fourth digit adds a quarter to every cover, which is over half of the traffic with 400 members,
and would not remove the false codewords. Asking again under another batch key takes a round trip that the deadline lacks.

**Test.** `known_issue_a_few_covers_in_a_million_do_not_decode`, which is expected to fail.
