# Why `runs_aggregator` still has a default

**Problem.** A holder that also runs an aggregator can learn its owners' levels. A member is eligible as a holder without having said that it runs none in two cases: it enrolled under
release 0.4.0 or earlier, or a script enrolled it while all aggregators had loopback addresses. **Found by** a model that reviewed the defaults. The second case is fixed, and the first stays a known issue. The other options were compared by reading.

| option | result |
|---|---|
| A required field in manifest format 4, with every earlier enrolment ineligible | An omitted option and `false` have the same signed bytes in formats 1 to 3. So every upgraded consortium would have no holders, and would omit each absent member, until all members have declared again and a new version is signed. |
| The same, but earlier enrolments stay eligible | It changes nothing for the enrolments that have the problem. |
| No exception for loopback addresses | Scripts that follow the manual of 0.5.0 on one machine would found consortia without any cover. There, one machine has every aggregator's secrets anyway. |
| **Record that `false` was assumed, and honour it only while all aggregators have loopback addresses** | Built, as `assumes_no_aggregator`. It closes the case of a consortium that later leaves its one machine, but not for enrolments of 0.6.0 or earlier, which did not record it. |
| Detect the two roles | Nothing links two enrolments: one organization with both roles and two organizations produce the same files. A false declaration is undetectable for the same reason. |

The changelog asks an organization with both roles to check its declaration before the upgrade.

**Tests.** `a_member_that_declared_nothing_on_one_machine_is_no_holder_once_an_aggregator_has_left_it` and `an_omitted_declaration_on_one_machine_is_recorded_until_the_member_states_it`.
The known issue `undeclared_aggregator_becomes_holder` shows an undeclared holder, on loopback addresses.

**Cost.** A manifest with such an enrolment has format 5. When its aggregators leave the machine, those members stop being holders until they declare `false`, which the review shows.
