# A restore misreported an unconfirmed history and conflicting outcomes

**Found by** an independent tester of the fence, a model, and by reading the code.

**How it showed.** With one committee down, `restore` failed and said that the reports do not count, although they did. It also exited with 0 if the member kept another outcome under the same revision.

**Cause.** Every failure of the acceptance had one message, and the results of outcomes were dropped.

**Fix.** If the store has started the new history, the error says so, and names the committee's missing record. Conflicting outcomes are counted, and give exit status 1.

**Cost.** The command still retries for 2 minutes and exits with 1, since a stale node is not fenced off until that committee returns.

**Tests.** `an_unconfirmed_acceptance_does_not_say_that_the_reports_wait_for_one` and `restored_outcome_conflicts_only_with_the_same_revision`.
