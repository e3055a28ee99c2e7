# Limits that no change of the code removes

Each row is an argument, not an attempt. Most name two histories that look the same to every node and need different answers.

| limit | why |
|---|---|
| A wrong `nilhaven attest` loses reports or votes. | After a reboot, with the other nodes absent, a node sees only its disk. A restored copy has the same bytes as a disk whose machine stopped when the copy was made. Only the operator knows which it is. A [witness](../design/lost-disks.md) elsewhere catches the cases in which it survived. |
| A member that loses all disks loses the reports since its backup, and a restore revives the tokens revoked since then. | No copy of either remains: P3 forbids identifiers outside the member, and the holders have only levels by token. The promise is two machines. What can be done is to notice the loss and refuse to count, which the witness does. |
| An identifier that an earlier release misread keeps its wrong token. | The store holds the normalized value, not the input. Two inputs that gave one value cannot be told apart later. |
| Without `report_id`, an edited row counts twice, and two identical cases once. | An edited row and a second case are the same bytes, and so are a repeated row and an identical case. |
| A member of three nodes saves nothing while one is down. | A report on two disks does not survive the loss of two machines, so P4 forbids its acknowledgement. |
| A lone joiner's or leaver's levels show, and so do those behind an extreme sum. | They follow from [exact sums](omitted-cohort-exposes-sum.md). Noise would hide them, and make verdicts wrong. |
| Phone numbers and accounts can be enumerated. | A member may ask about any identifier, and a real payment looks like an invented one. Budgets bound the rate. |
| A majority of the aggregators can learn every level. | A majority must be able to open a sum without the others, or one failure would stop all queries. Nobody else can then stop it from opening two sums that differ by one member. |

Two more have a fix only in another design, and none was tried:

- **Colluding pairs.** An absent member's answer is split between two kinds of holders, so two organizations have it. More kinds would raise that number, and make a cover need
  more running members. A member can already choose its holders, or have none.
- **A member with an aggregator learns who asked and who was counted.** A coordinator sees the querier and chooses the responses. Hiding that needs anonymous submission, and
  acceptors that collect the responses themselves, in a deadline that [seven hops](../design/timing-model.md) already fill.
