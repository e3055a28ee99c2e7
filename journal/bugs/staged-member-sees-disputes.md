# A staged member received every dispute

**Found** by the independent tester of access control, a model: a staged newcomer's incoming list had another member's disputed identifier.

**Cause.** Relays gave their notices to any member.

**Fix.** They give a notice only to the members that count in its manifest version.

**Test.** `staged_member_gets_no_notice`.
