# A change of the maximum report age refused all queries

**Found by** the developer of the [fix that caused it](former-report-age-counts.md), a model. No release has it.

**Symptom.** After a manifest with another maximum, every query was refused until k members had swept their reports: 12 to 46 s for 301,000 reports, and by extrapolation hours for 50 million.

**Cause.** A member that has not applied the manifest's maximum was omitted, and all members start to apply it at the same time.

**Fix.** A draft that changes the maximum sets `allows_former_report_age`. Under such a version, members and covers count by what they have applied, and every verdict has `may_use_former_report_age`.
A later version ends that. The [design](../design/maximum-report-age.md#changing-the-maximum) has the other options.

**Cost.** A change takes two manifest versions, and verdicts keep the field until the second. A sweep starts 15 s later. The manifest's format is 5 while it has the setting.

**Tests.** `old_reports_stop_counting_live_and_covered_and_count_again_without_the_maximum`, `levels_are_withheld_until_the_required_report_age_is_applied`,
`absent_owner_is_covered_by_a_former_maximum_report_age_only_while_the_manifest_allows_that` and `a_new_maximum_report_age_allows_the_former_one_until_a_version_ends_that`.
