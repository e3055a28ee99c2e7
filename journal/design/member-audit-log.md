# The member's audit log

## Problem

Saving or reading a report left no record, and the other requests only a line in one node's log, without a reason.

## Decisions

These were compared by argument.

| question | choice | rejected |
|---|---|---|
| When is an entry written? | In its own commit, before a write and before a read's response. | In the write's log entry: reads have none, and a batch is split over several. After the write: a crash would leave a change without an entry. Asynchronously: a caller could read, and then stop the node. |
| How many copies? | A commit, so a majority. A write's entry precedes it in the log, and gets its three copies. | Three: a member of three nodes could not read while one is down. |
| How does an entry name 1,000 reports? | By 8 bytes of a keyed hash of each ID. | Only a count: nobody could ask who imported a report. The IDs: they can contain identifiers, and erasure does not reach the log. |
| And an export? | Only a count. | Hashes: each backup of 50 million reports would add 400 MB. |
| A reason that contains an identifier? | 422. | Redaction, which would silently change the user's text. A rule on long digit runs, which rejects ticket numbers. |
| What is hashed? | The entry's JSON, by RFC 8785 and SHA-256. | The stored bytes: an auditor could not verify an archive without this code. |

An entry has no outcome, because that would take a second commit for each request.

## Cost

One build in the profile `fast`, with a temporary switch that skipped the entries, on one local cluster with members of three nodes. Runs alternated, each at a new member.
The machine was shared, with a load of about 150.

| seconds | without entries | with entries |
|---|---|---|
| import of 300,000 rows | 11.9, 10.4, 6.5 | 10.3, 7.9, 9.9 |
| their export | 3.3, 2.9, 3.1 | 3.9, 3.4, 3.5 |
| 300 sequential reads by ID | 1.4, 1.3, 1.0 | 1.7, 1.1, 1.2 |

The import shows no loss, but its spread would hide one of a third. An export is about 17% slower, because each page waits for a commit. The three steps left 904 entries, and
verifying them at three nodes took 0.3 s. Queries have no entry.

## Limits

- Backups lack the log, and only an operator prunes it.
- A scoring service that reads reports through the API causes a commit and an entry for each request.
