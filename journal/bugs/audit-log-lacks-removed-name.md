# The audit log lacked the name of a removed member

**Found by** an independent tester, a model.

**How it showed.** The member's last usage records had `"member": "#5"`.

**Cause.** They are written after the removal, and the name came from the newest manifest.

**Fix.** It comes from the newest version that lists the member.

**Test.** `audit_log_names_a_removed_member_in_its_last_usage`.
