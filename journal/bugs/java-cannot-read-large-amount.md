# One large amount stopped the Java client's lists

**Found** by the independent tester of the clients, a model, in 0.6.0. A report with `amount_minor` of 2^63 or more made `listReports` throw at its page.

**Cause.** The API accepts every unsigned 64-bit amount, and the decoder required a `Long`.

**Fix.** Java reads such an amount as `Long.MAX_VALUE`, like the totals of the statistics. The API still accepts it, because a retry or a restore of a saved report must not fail.

**Cost.** A Java program that amends such a report with what it has read writes the lower amount.

**Test.** `test_a_report_with_the_largest_amount_is_read`.
