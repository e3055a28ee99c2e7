# `import` guessed the offset of a time within a change of daylight saving time

**Found by** the independent tester of inputs, a model.

**How it showed.** With `--time-zone Europe/Berlin`, `2024-10-27 02:30` was saved with the offset +02:00, which may be an hour off. So was the missing `2024-03-31 02:30`, with +01:00.

**Cause.** The library's default resolves both cases, with the offset from before the change.

**Fix.** The row is rejected, and its cause names both offsets. The same holds for a zone that is written after the time. A plain rejection would have failed the reruns of imported files, so a row that is saved
is still a duplicate, and `--rebuild` reads it as before. Midnight stays the start of its day, because dates are also written that way.

The independent tester of this fix, a model, found that a `submit` token's rerun rejected saved rows, and that the other offset then counted them twice. A derived ID is now looked up by its state, which that token may do.

**Cost.** About two hours a year need an offset. A rerun looks each such row up. It rejects one with its own `report_id` if the token cannot read reports; the cause names the offset that makes it a duplicate. Each time is parsed twice.

**Tests.** `a_time_within_an_offset_change_is_rejected_unless_its_row_is_saved` and `only_a_time_of_day_within_an_offset_change_is_rejected`.
