# A report's fields inside `identifiers` were dropped silently

**Found by** the independent tester of the clients, a model.

**How it showed.** An `expires_at` in an element of `identifiers` was neither applied nor listed, so the report never expired.

**Cause.** Every known key of an element was mapped, but only its identifier was read.

**Fix.** Such an expiry rejects the row. Other fields are listed as ignored, since an element often has its own ID or date.

**Tests.** `a_field_of_the_report_is_rejected_inside_identifiers`.
