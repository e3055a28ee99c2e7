# One query ID far ahead prolonged every later refusal

**Found by** the independent tester of lost logs, a model, as a lead. A unit test confirmed it.

**Symptom.** A client sends one ID that is 30 s ahead. After a power cut at any later time in that process's life, the member refuses new queries for up to a minute instead of a second.

**Cause.** A process only raised its lead, which bounds the IDs that a crash makes suspect.

**Fix.** Five minutes after the last ID that needed a quarter of it, the lead falls to that of the highest ID which is still ahead. A client whose clock stays ahead keeps it up.

The same tester noted that a 410 for a suspect ID blamed the retention period. Its detail now names both causes.

**Cost.** A client that is ahead, and sends less than one query in five minutes, waits for a save each time.

**Test.** `lead_ends_five_minutes_after_the_last_id_that_needed_it`.
