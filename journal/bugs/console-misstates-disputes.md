# The console misstated suspensions and decisions

**Found** by a model that used the console as an analyst. A suspended report was "expired" with an invented date, and a save that flagged nothing "counts in verdicts". The dialog of `retract` listed spared reports and omitted other identifiers. An upheld dispute hid another's suspension, `uphold` needed no confirmation, a new dispute could be behind "Show more", and Edit discarded a draft.

**Cause.** The API did not show suspensions, and the console displayed what it had sent or read earlier.

**Fix.** It shows `suspended_identifiers` and `suspended_count`, reads a report after saving it, reads the dispute and its reports before the dialog, and asks before `uphold` and before discarding a draft.

**Cost.** A save in the console is followed by a read, which the audit log records.

**Test.** `tests/api/test_console_disputes.py`.
