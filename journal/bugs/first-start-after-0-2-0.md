# Empty disks passed at the upgrade from 0.2.0

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A member that started without its volumes at that upgrade counted as live and empty, and its real directories were then behind.

**Cause.** Release 0.2.0 stored no witness, and no witness meant a new member.

**Fix.** A member may have run 0.2.0 if it joined while the manifests had format 1 and normalization version 1. Without a witness, such a
member is current only on a log that 0.2.0 began, whose first generation is below 256.

Release 0.2.0 wrote nothing to `manifest_dir` at a start, and a later manifest does not show which release published it. A member that
joined later therefore cannot be told from a new one. It was at first taken for new, and could count as live and empty.

**Cost.** Such a member that never started under 0.2.0 needs `accept-loss` once.

**Tests.** `member_that_joined_with_a_manifest_of_release_0_2_0_may_have_run_it`, `member_of_release_0_2_0_without_a_witness_is_behind_on_empty_disks`, and the upgrade tests for real directories.
