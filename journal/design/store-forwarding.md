# Store frames through a sibling

**Problem.** One bad link inside a member stopped its saves in three ways: [no node had both its siblings and the relays](../bugs/no-node-with-siblings-and-relays.md),
[a slow link counted as connected](../bugs/slow-link-to-one-sibling-blocks-saves.md), and [a follower lacked only its leader](../bugs/follower-cut-from-leader-fails-reads.md).

| option | outcome |
|---|---|
| More criteria for the choice of a leader | Not built. It cannot fix the first case, in which no node is fit, and the other two need one criterion each. |
| Relay only the follower's requests | Not built. The follower still gets no log. |
| Forward any frame through one sibling | Chosen. It is below Raft, recovery and admission, which already tolerate delayed and reordered calls. |

A ping replaces the keep-alive, and lists the sender's links with their round trips. An unanswered ping counts as a round trip of its age, so a silent link is avoided
after 0.5 to 1.5 s instead of the idle timeout of 7 s. A connect or disconnect is announced at once, so calls to a killed node still fail without a timeout.

A forwarded frame is authenticated by hop, not end to end. Siblings belong to one organization and already trust each other with the whole log.

In a group with a quorum every node now reaches two siblings, so that criterion of the handover is deleted, with its test. Two tests of a recovery with a missing link
now need five nodes in a chain. The query and standby protocols between siblings are not forwarded.
