# A removal or a join omitted a healthy member, and so showed its levels

**Found by** independent testers of privacy and of membership changes, models, in 0.4.0.

**Symptoms.** For 3 s after a removal, final verdicts omitted the removed member's unit, and could be `clear` for a reported identifier. They differed
from later ones by the levels of a member that stayed. A newcomer that had not started had the same effect.

**Causes.** Gateways kept the old version while aggregators had already disconnected the member. A change of members also changes the units of members that stay,
even in an unaltered pair, whose successor changes.

**Fix.** Gateways switch at once to a version that removes a member, and coordinators propose only complete sums while it spreads. A newcomer that
has never run takes whole former units out of a sum, as a member that [withholds its approval](withheld-approval-isolates-member.md) does.

**Cost.** In four runs, 2 to 10 of about 330 queries around a removal got provisional refusals. A gateway of 0.4.0 gets them for 3 s. Until a newcomer runs, verdicts can omit
one more unit.

**What no exact sum can hide.** Complete sums over A and over A plus one member differ by that member's level. Refusing such versions would keep a consortium from
removing one cheating member, and a newcomer's levels would still show as it imports.

**What remains.** A later absence can still isolate a member whose unit has changed. Keeping every earlier unit whole would end that, but the units of successive
versions overlap until all members form one. Storing each pair's successor in the manifest would help only unaltered pairs, and nodes of 0.4.0 would compute other sums.

`manifest assemble` names the members of both cases before anybody signs, and an addition [needs their consent](addition-exposes-without-consent.md).

**Tests.** `a_removal_applies_at_once_and_causes_no_incomplete_sum` and `newcomers_that_have_never_run_take_whole_former_units_out`.
`testing/privacy-model/tests/versions.rs` solves the linear system of two versions under the production rule, and compares it with the named members.
The known issue `removal_isolates_member` shows the lone member.
