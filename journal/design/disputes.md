# Disputes

A bank whose customer is flagged by others had no way to reach them. A dispute must reach every flagger, also one that is down,
survive the loss of two aggregators, and give the disputer one final count and no name.

## The design

1. The disputer tokenizes the identifier, and saves a *notice* with the sealed token in its own replicated store.
2. It offers the notice to every relay, and answers 201 once a majority lists it. Its leader keeps offering it until the count is known.
3. Every member's leader polls every relay once a second, and saves a receipt for every notice, match or not.
4. A flagger finds its reports in a separate task, and shows the dispute to its staff.
5. One review period after its receipt, each member freezes two bits, "flagged at receipt" and "decided in time", and masks them like a level.
   A relay gives the disputer its share of the sum only once it has the vote of every member.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| who keeps a dispute | The disputer's store, on three machines. Relays keep it in memory. | Files at the relays, with copying between them: a disk format, a recovery and a peer protocol. They would help only while the disputer is down and all relays that list the notice have restarted, and that case is a delay, not a loss. |
| how the count is opened | A sum of its own over the existing masks and sum keys | A query for a derived token: it needs "decline until due" and "every member live, no cover" in the responder, the coordinator and the acceptor. Consensus is not needed, since there is only one set of responders and votes are frozen. |
| connections | The standby links, with a tag byte | A third protocol: a further connection and keep-alive from every node to every relay. The query links: the query thread. |
| token to reports | A scan of the records, only after a match in the index | A row for each token: a cost for every import, and a backfill. The identifier's search hash in the notice: every member could enumerate it offline. |
| the review period | In the notice; 30 days by default | In the manifest: a new format. A disputer gains nothing from a short one, since a query gives it the number of flaggers anyway. |
| suspension | An amendment that expires the reports; upholding restores their expiry. [That was wrong](suspensions.md). | A fourth report state: expiry, timelines, backups and exports would all need it. |

## Leaks that the design had to close

- **A running count** shows when a known absentee returns. Relays release no share before the last vote.
- **Different tokens for different members** would isolate one. A notice's ID is the hash of its content, and the masks are bound to it.
- **An old manifest version** in the notice would give a sum without a newcomer, at any later time. A member votes only if the
  notice's version had the members of its newest version when it arrived.
- **The scan** takes seconds on a flagger only. It runs beside the polls, and the time of the vote does not depend on it.
- **A second vote under the same masks**, after a loss of disks, would show a relay whether the bits changed. The nonce is frozen with the bits.
- **A member that offers another's notice** after a relay's restart would get its count. The label is a hash of the disputer's ID and of a salt that only relays see.
- **A late retry of `suspend`** after `uphold` would clear a flag. Decisions only move forward: suspended, upheld, retracted.

## Lists for the console

| list | chosen | rejected, and why |
|---|---|---|
| recent reports | A ring of the 10,000 latest IDs, one row for 32. The bound also lets the scope `read` use it. | A row for every report: disk for 2 billion identifiers, and a second export. The order of `confirmed_at`: a backfill, and an old case that is filed today would not appear. |
| flagged queries | Each node copies the body of a flagged query to 8 MiB of memory, and a read merges the nodes' lists. | The replicated store: a write for each flagged query, 5,000 a second on a hot identifier, and queried identifiers on disk. |
