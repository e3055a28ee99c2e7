# A row with an unreadable ID left part of its report saved

**Found by** an independent tester of the operator's tools, a model, and an independent tester of input formats, a model.

**How it showed.** A JSON Lines file that ended within a report saved its first identifier, and the complete file then conflicted for ever.
An empty `report_id` cell and an unquoted line break did the same.

**Cause.** A row without an ID ended the group before it.

**Fix.** The ID of an invalid JSON line is recovered if it is intact. Otherwise the reports before and after the row are rejected too, if it
may belong to them. Two short CSV rows that may be one row are both rejected.

**Cost.** One empty `report_id` can reject two correct neighbors that have its category and dates. In a file with 5 or more reports, all of one row,
neighbors are saved, so a report whose only other row has lost its ID is saved in part there; that row is rejected.

**Tests.** `a_report_beside_a_row_with_an_unreadable_id_is_rejected_whole`, `both_parts_of_a_row_with_an_unquoted_line_break_are_rejected`.

**Second pass.** An independent tester of the clients, a model, found that a stray quote before a cell of two lines leaves a second damaged row between the
swallowed row and the rest of its report. A report is now rejected if its ID is in a damaged row up to 8 rows away, and a short row with an unpaired quote counts as damaged:
`a_report_whose_id_is_in_a_nearby_damaged_row_is_rejected`.
