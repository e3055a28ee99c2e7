# Staged and import batches accepted any future confirmation time

**Found by** the independent testers of the store, the clients and histories, all models.

**How it showed.** A report confirmed in 2207 was saved, and did not decay.

**Cause.** The check was skipped for the import allowance, where a restore was meant.

**Fix.** It is skipped only with `restore`.

**Tests.** `confirmed_at_far_in_the_future_is_refused_unless_it_is_restored_or_already_saved`, which had used the import allowance as a restore.
