# Each change of leader restarted the search for a dispute's reports

**Found** by the independent tester of the store's leads, a model: with a restart every third of a search, the dispute was never listed.

**Cause.** The position was a variable of the leader's task.

**Fix.** The leader commits it every second. The scan also ends at the first report with the token, since that gives the identifier for the search rows.

**Cost.** One small log entry a second during a scan.

**Test.** `search_outlasts_a_restart_and_includes_a_report_behind_its_position`.
