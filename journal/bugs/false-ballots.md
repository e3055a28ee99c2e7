# One false message could stop a committee for ever

**Found by** the author of the [threat model](../../docs/threat-model.md#availability), a model, by reading. The model that fixed it showed these cases in the simulator.

| one aggregator sent | effect | fix |
|---|---|---|
| the highest epoch or round | No later ballot or recovery could exceed it. The epoch was on every disk, so restarts did not help. | Nodes refuse epochs and rounds above [limits](../../docs/protocol.md#links) that rise with the clock. |
| high epochs for its peers' last recoveries | They counted as superseded, so a majority could not recover without every node. | A recovery's epoch exceeds the recorded ones too. |
| the highest watermark | Each peer that restarted copied it, deleted its values and never voted again. | A recovery ignores that reply, and takes other sources. |
| an `Expired` promise | A new query ID was refused as expired. | The first such promise only counts as missing. A second, from any acceptor or attempt, refuses the query. |

A constant limit would be just as impossible to exceed. A limit on each step could be reached by repetition, and would lock out a node that has missed many recoveries.

**Cost.** A recovery beside a source with a watermark far ahead takes at least 4 s longer, and needs a quorum without it.

**Still open.** An aggregator can stop its committee for as long as it keeps cheating: `known_issue_an_aggregator_keeps_its_peers_in_recovery` is expected to fail. Progress despite that needs
Byzantine agreement, and so at least four aggregators. A watermark that leads by under 2 minutes is still copied, because a real loss of values gives one.

**Tests.** `false_ballots::` in the simulator's traces, each of which fails without its fix. No false message was sent to real processes.
