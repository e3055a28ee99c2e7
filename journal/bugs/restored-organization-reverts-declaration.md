# A restored organization directory undid a declaration

**Found by** an independent tester of set-up, a model, in 0.4.0.

**Symptom.** After a restore from the prescribed backup, the next `org declare` silently dropped `--holders none`, and holders got the member's tables.

**Cause.** A revision started from the directory's own enrolment, although the exchange and the chain had a newer one.

**Fix.** Each `org` command that publishes an enrolment first adopts the one with the highest serial that the organization's own key has signed.

**Test.** `a_restored_organization_directory_keeps_the_published_declaration` in `crates/nilhaven/tests/end_to_end/consortium/mistakes.rs`.
