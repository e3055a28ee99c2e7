# A newcomer was absent since the aggregator's start

**Found by** a model that tried release 0.6.0 as a new user would.

**Symptom.** `NilhavenMemberAbsent` fired without its delay of 5 minutes, about members that had just been admitted.

**Cause.** The absence of a member that had never been ready was measured from the coordinator's start.

**Fix.** It starts no earlier than the installation of the manifest version that adds or activates the member.

**Cost.** None.

**Test.** `newcomer_is_absent_only_since_its_admission`.
