# Changes during two consecutive builds multiply the relays' traffic

**Open. Found by** the independent tester of covers, a model, who read the fix for the [first build](first-tables-saturate-relays.md).

**Symptom.** That fix replaced its expected failure with a test of 32,768 changes instead of 50,000, which did not run the publisher. No test failed without the publisher's limit.
And 50,000 changes during the second build are still accepted: an owner of 50 million tokens then sends 3.9 times its idle traffic, and less than 2.1 times after 9 minutes.
A rebuild that the publisher starts itself, after an import or for new holders, has no limit either.

**Cause.** A version must hold every change since its shards were built. The owner can send a larger delta, or build again and stay uncovered.

**Why it stays.** No code was tried. A third build only moves the bug to three builds. Building until the delta fits would never cover an owner whose rate lasts,
and each build costs a whole table. Two overflows in a row mostly mean such a rate, which needs the doublings anyway.
A fix needs relays that admit owners' larger deltas in turn, which is a new protocol. Verdicts stay right; a full relay ends covers.

**Tests.** The strict test is back as `known_issue_changes_during_the_second_build_multiply_the_traffic`, with its input and limit.
`known_issue_changes_during_two_consecutive_builds_multiply_the_traffic` shows the same through the publisher.
