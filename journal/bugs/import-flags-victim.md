# `import` flagged victims, and dropped a request body's level

**Found by** the independent testers of the clients and of the store, both models.

**How it showed.** With exit status 0, `"role": "VICTIM"`, `"Role"` and a CSV column `role` flagged the victim, and `"level": 4` gave the sum 1. A corrected import then counted a victim at `me.com` as already saved.

**Cause.** Only one exact role was read. `role` and `level` were ignored, since older files have unrelated columns of those names. And any row with an alias turned a conflict into a duplicate.

**Fix.** The values decide whether `role` and `level` are read. Another column that may mark victims stops the import, and an unknown role of an element rejects its row. A conflict counts as a duplicate only under an ID that a release up to 0.5.0 saved, and without victims.

**Cost.** Such a file is checked twice. Its rerun conflicts with the reports that 0.6.0 saved wrongly, which shows the ones to amend.

**Tests.** `a_victim_is_never_read_as_a_suspect`, `a_level_is_read_from_report_level_or_a_request_body`, `another_role_is_a_conflict_in_any_spelling`.
