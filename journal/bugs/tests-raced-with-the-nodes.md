# Tests raced with the nodes

**Found by** CI on a loaded machine (the first two rows), and by a developer, a model, who read the tests and paused their nodes. The product is unchanged.

| test | cause | fix |
|---|---|---|
| `test_power_loss_loses_no_report_and_changes_no_verdict[True]` timed out, in 1 of 9 further runs too. | After failed saves and a power cut, member nodes [refuse queries for 61 s](crash-forgets-last-answer.md). The test waited 60 s for each node, and passed only if the aggregators, which it waits for first, took over a second. In the failed run, all nodes were ready when the wait ended. | That case waits 61 s longer. A failed wait prints every node's status. |
| `token_that_the_store_may_have_lost_gets_503_until_the_loss_is_accepted` found no `api-tokens.json` to delete. | A node writes that copy of its table in the background. Two more helpers deleted it likewise, and two tests relied on its content. | `erase_token_file` accepts a missing file, and `wait_for_token_file` waits for the content. |
| `polling_isolates_an_uncovered_member_with_cohort_size_one` panicked when its nodes were paused. | Its poller took status 200 for a verdict, but a refusal has that status too. Any lost query failed it, and the test that shares the poller. | It reads the body's `status`. |
| `test_consoles_show_what_a_second_absence_does` saw `degraded` for 30 s, at a load average of 500. | Syncs had been slow during earlier tests, and that fault lasts for 60 s without queries. | The three tests that expect `ready` first wait until the node has no fault. |
| Three tests of `nilhaven bench` had no checked answer, no recall or no CPU sample, at load averages of 250 to 500. | Their runs took 2 s, which one stall can fill. | They take 6 s. A machine that gives no verdict for so long still fails them. |
| `run_with_every_fault_has_no_violations_and_its_history_checks_again` saw no cover. | It read one second of the timeline, which had three verdicts. | It makes the same assertions on the same second, or on the next one with ten verdicts if that has fewer. A first change accepted a cover in any of six seconds, which was weaker. |
| `corrected_clock_error_leaves_no_outage_and_changes_no_answer` used 53 s of a timeout of 60 s. It did not fail. | It empties the aggregators' disks, after which member nodes refuse queries for about a minute by design. | It first waits for the gateway's readiness, for 61 s more. |
| `leader_with_a_slow_disk_stays_while_most_disks_are_slow` failed in 9 of 12 runs with pauses of 1.3 s, which the independent tester of the store, a model, injected. | A late heartbeat started an election. | The election timers are off until the handover. With such pauses, 1 of 12 runs still failed. |
| Tests that pause a node and then expect no answer, or copy its disk; also the old disks of `nilhaven bench` | `kill` returns before SIGSTOP has stopped every thread. | `pause_node`, `Node.pause` and the Python client's `pause_nodes` wait for the stop. |
| Two reproductions with expiring reports | Their set-up had to take under 20 s, and their bugs end at midnight UTC. | The set-up has 60 s, and starts after a midnight that is near. |

## What else was tried

A wrapper paused all, half or a fifth of a suite's nodes for 150 to 300 ms, about once a second, at a load average of 200 to 350.
The reproductions passed three such runs, and 241 of the 242 end-to-end tests one. Every property test passed 9 to 200 runs with new seeds.

**Open.** At a load average of about 300, `key_holder_that_alters_or_withholds_words_isolates_nobody_in_its_own_queries` once got no complete verdict in 60 s. Its last step needs two unconfirmed answers in time from a holder in the test process, which starvation may have prevented. The logs were lost, and 20 runs with pauses of up to 4 s passed.

**What remains.** Two tests of `nilhaven bench` failed again at a load average of about 400 on 32 cores, with a recall of 0. They run for a fixed time, and need a flagged identifier in at least one verdict.
They passed in the full runs at lower loads. To wait for that condition, `bench` would need a run that ends after a number of verdicts.
