# Why `runs_aggregator` still has a default

**Problem.** A holder that also runs an aggregator can learn its owners' levels. A member is eligible as a holder without having said that it runs none in two cases: it enrolled under
release 0.4.0 or earlier, or a script enrolled it while all aggregators had loopback addresses. This stays a known issue. The options were compared by reading; none was built.

| option | result |
|---|---|
| A required field in manifest format 4, with every earlier enrolment ineligible | An omitted option and `false` have the same signed bytes in formats 1 to 3. So every upgraded consortium would have no holders, and would omit each absent member, until all members have declared again and a new version is signed. |
| The same, but earlier enrolments stay eligible | It changes nothing for the enrolments that have the problem. |
| No exception for loopback addresses | Scripts that follow the manual of 0.5.0 on one machine would found consortia without any cover. There, one machine has every aggregator's secrets anyway. |
| Record that `false` was assumed, and honour it only while all aggregators have loopback addresses | It closes the case of a consortium that later leaves its one machine, for the price of new manifest and enrolment formats. This is the next thing to build. |
| Detect the two roles | Nothing links two enrolments: one organization with both roles and two organizations produce the same files. A false declaration is undetectable for the same reason. |

The changelog asks an organization with both roles to check its declaration before the upgrade.
