# A member's own backup did not restore: victims, no import quota, and upgraded devices

**Found by** the independent tester of the operator's tools, a model, and the independent tester of the clients, a model.

**How it showed.** `restore` failed for 1,000 reports with 8 victims each, for a member with an import quota of 0, and for UDIDs that release 0.5.0 had saved, once the budget was low.

**Cause.** The uploader counted only suspects towards a batch's size, required a quota before it had seen the proofs, and took a file with proofs as free although the proof was for the reported form and a restore sends the canonical one.

**Fix.** A batch counts victims too. Only identifiers without a proof are paced and counted against the budget. A backup also proves the canonical form, and a node tries each proof of a report, since that form can sort differently.

**Cost.** A backup of 0.6.0 lacks the canonical tokens, so those devices still need budget. The check before the restore now counts them, in one more pass.

**Tests.** `reports_with_many_victims_restore_without_an_import_quota`, `device_needs_an_evaluation_unless_its_canonical_form_has_a_proof`, `canonical_form_and_original_checksum_are_restored` and `details_have_the_token_of_a_canonical_form_that_an_upgrade_has_added`.
