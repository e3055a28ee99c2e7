# A backup was replaced by one without its reports

**Found by** independent testers of the operator's tools and of membership changes, both models, as the second effect of other bugs.

**How it showed.** A store that wrongly passed as current was empty, and the scheduled backup replaced the only good file.

**Cause.** `backup` checked only that the previous file was a backup.

**Fix.** A store never forgets a report ID or a retraction, so the new backup must have all of the previous one's. Both are in ID
order, and are compared page by page. Comparing counts would miss a store that has lost some reports and gained others.

**Cost.** The previous file is parsed twice. After an accepted loss, backups to that path fail until the file is restored or moved.
A file of an unknown version is no longer replaced.

**Test.** `a_backup_is_not_replaced_by_one_that_lacks_a_report_or_a_retraction`.
