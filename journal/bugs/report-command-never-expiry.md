# `nilhaven report --expires-at 9999-12-31` saved an expiry

**Found by** an independent tester who followed up earlier leads, a model.

**How it showed.** The same report then conflicted at the API and in an import, where that date means never.

**Cause.** The date parses to the last representable time, which only the importer removed.

**Fix.** The command removes it too. After a conflict it repeats with that time, so a report that 0.4.0 saved is still a duplicate. Removing
it in the node's validation would have made the retries of older commands conflict.

**Tests.** `a_repeated_report_command_has_the_content_of_the_first`.
