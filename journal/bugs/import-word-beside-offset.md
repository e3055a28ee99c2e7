# A word beside a UTC offset was ignored

**Found by** the independent tester of the clients, a model.

**How it showed.** `9:30:00 CH +07:00`, with the Vietnamese word for PM, was read as 09:30, and `+05 30` as +05:00.

**Cause.** Any word beside an offset was taken for the zone's abbreviation.

**Fix.** It must be a zone's name, have the shape of an abbreviation, or be the same offset. `Eastern` and the other North American names count as zones. The rejection
[names the former report](import-corrected-row-counts-twice.md).

**Tests.** `only_a_zone_may_stand_beside_an_offset`.
