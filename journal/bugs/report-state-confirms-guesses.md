# A `submit` token confirmed a guessed row without an audit entry

**Found by** the independent tester of authentication, a model. An imported row's ID is an unkeyed hash of its content, so `GET /v1/report-state` confirmed a guess of the whole row, and left no entry.

**Cause.** The route was taken to disclose nothing about a report.

**Fix.** A response with a state follows an audit entry `read`, which names the report. A lookup that finds nothing has none, because each would cost a first import one more write.

**Cost.** An import writes one entry for each row that it finds under a former ID.

**What remains.** A right guess is still confirmed, by this route or by the `duplicate` of a save, and a wrong guess at this route has no entry. A retry must learn that its report is saved, and an import
that its row is, under any of the member's tokens, since tokens are replaced. The node cannot tell either from a guess with the same bytes. A keyed ID would not help: the importer holds only the token, so it could get the ID of a guess too.

**Tests.** `report_state_discloses_a_report_only_with_an_audit_entry`. `known_issue_submit_token_cannot_confirm_a_guess_of_a_whole_report` is expected to fail.
