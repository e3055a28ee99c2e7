# The console showed "queries refused" for two minutes after a verdict

**Found by** a model that examined [a failure of a console test](console-tests-race.md).

**How it showed.** A query was refused, and its retry got a verdict in the same second. On an idle node the badge then stayed at "queries refused" until that second left the window.

**Cause.** The badge followed the last second with any query, whatever its age. The counts of one second have no order.

**Fix.** A second that has a verdict counts only for 10 s, as a verdict does. One with only refusals still sets the badge until the next query, because it is the last that the node knows.

**Cost.** None.

**Test.** `test_refusals_do_not_outlast_a_verdict_of_the_same_second`, in a browser.
