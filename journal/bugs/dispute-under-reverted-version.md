# A dispute under a reverted manifest version never got its count

**Found** by the random procedures in CI: a dispute was opened between a version with `--cohort-size=1`, which nobody approved, and its revert. It stayed `open`.

**Cause.** A notice names the newest version, and a member did not vote under a version that it had not approved. Nobody approves a version after its revert.

**Fix.** A count adds all members, so cohorts and holders do not matter to it, and k matters only as the least number of members. A member now votes if any version that it has approved counts the same members.
Opening disputes under the disputer's last approved version would not suffice: another member may lack that approval.

**Test.** `unapproved_version_has_approved_members_unless_it_changes_them`.
