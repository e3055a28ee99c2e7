# One slow node of a holder left an absent member out of verdicts

**Found by** an independent tester, a model.

**Symptom.** Of five members one was down, and one node of a holder replied 300 ms late. 15 of 160 verdicts omitted the absent member, and said `complete: false`.

**Cause.** A coordinator replaced a late holder only with another holder, never with another of its nodes. A holder has no vote in its own queries,
so with two holders of a kind, each one's queries depended on a single node of the other. Coordinators with little traffic often try a slow node again.

**Fix.** Once no other holder is left, a late request is repeated at the holder's timely nodes, within the budget for hedges. The holder still has one vote.

**Test.** `a_sibling_replaces_a_holder_node_whose_reply_is_late` in the simulator.
