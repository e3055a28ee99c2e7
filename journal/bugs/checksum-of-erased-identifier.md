# The checksum of an amended report confirms a guess of an erased identifier

**Found** by the independent tester of the store's leads, a model. It is open. An amendment removed a phone number, and the store was compacted. One batch of 1,000 candidates for the original report got `duplicate` for that number alone.
A caller needs all other fields of the original. Exports and backups have the same 32-bit checksum.

**Cause.** Two promises contradict each other. A repetition of the original save is a `duplicate`, and another report under that ID is a `conflict`. Whatever tells the two apart confirms a guess, however the checksum is keyed or stored.

| option | finding |
|---|---|
| omit the erased identifiers from the checksum | A report that reuses the ID with the same category, time and amount is acknowledged as a `duplicate`, and its identifier stays clear. |
| delete the checksum at the next compaction, and answer `conflict` | Every rerun of an import and every restore of an older backup fails. A restore also [needs the checksum](../design/report-provenance.md) to keep a lost amendment from overwriting a reused ID. |
| keep only a few bits | It confirms a part of a guess, and gives the first option's wrong answer as often as it hides one. |

Each trades the leak for a wrong answer or lost data, so none was built. A retraction deletes the checksum: to erase an identifier beyond a guess, save the remainder under a new ID and retract the old one.

**Test.** `known_issue_save_confirms_a_guess_of_an_identifier_that_an_amendment_erased`, an expected failure.
