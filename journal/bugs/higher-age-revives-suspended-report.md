# A higher maximum age revived a suspended report

**Found** by the independent tester of the store's leads, a model: a report passed the maximum age before `suspend`, and counted again under a higher one.

**Cause.** `suspend` skipped every report that was not live.

**Fix.** A decision applies to expired reports too, and counting skips a suspended link whenever the report is live; see [suspensions](../design/suspensions.md).

**Test.** `higher_maximum_age_does_not_revive_a_suspended_token`.
