# Valid host names and serial numbers are rejected as words

This describes 0.5.0. [One mapping for each file](../design/import-mapping.md) replaced these rules.

**Found by** an independent tester of the fixes, a model.

**How it shows.** With `--category` and `--confirmed-at`, `import` rejects these rows and exits with 1. Release 0.4.0 accepted them.

| row | taken for |
|---|---|
| `Ann,Front-Desk,C-17` under `owner,device,case` | a personal name that a comma has split |
| a first device `DESKTOP-QKRTMVB` or `FVFXCDJHJCLF`, above devices with digits | a header |
| `General,4712` below `Cards,4711`, under `queue,device` | a total |

**Cause.** The checks in `crates/import/src/read/csv_shapes.rs` go by the shape of a cell, and these devices have the shapes of misplaced words.

**Why it is open.** No fix was attempted. Without the checks, split names, headers and totals are saved as devices with exit status 0.

**Workaround.** Quote the device.

**Tests.** `known_issue_a_host_name_after_a_name_is_rejected`, `known_issue_a_first_host_name_without_digits_is_rejected`,
`known_issue_a_first_serial_number_without_digits_is_rejected` and `known_issue_a_short_number_after_general_is_rejected`.
