# Amending a report, and victims' identifiers

## The problem

A model that tried the system as a bank would found that a report could only be retracted and saved under a new ID. Between the two writes its identifiers were `clear`, and a feed that resent the
case's own ID got 200 `retracted` and lost the case. A takeover victim's email address, filed by two banks, was `known_fraud`.

## Decisions

An amendment is one log operation. It adds the new revision to the tallies before it removes the old one, so a token that stays never has an empty entry, and keeps its scoring service's level.
A [pushed level](scoring-queue.md#a-reports-own-level) and the restore of a higher revision use the same function.

| question | options | choice |
|---|---|---|
| Is an amendment a save with a higher revision? | That was the first plan, and needs no operation. But a save treats a replaced revision as a duplicate, where an amendment must get 409, and it would create a missing report. | a separate operation |
| What does the original save get after an amendment? | 409 makes every later import of the source file exit with 1. An unconditional `duplicate` hides another case that reuses the ID. Keeping the old content defeats its erasure. | `duplicate` if a 32-bit checksum of the old content matches |
| Do victims' identifiers get tokens? | With tokens, every reader of a record's tokens needs a filter, and they use quota. | No. They have only search rows, so no code path can flag them. |
| Is `role` part of every identifier? | A query would then accept and ignore it. A second type would break every Rust program that builds a report. | One type, whose role only a report sends and reads. |

## Found while building

The upgrade's retokenization reads a report, computes tokens, and writes the identifiers back. An amendment in between would have been undone. The operation now has no effect if the revision and the identifiers have changed
(`retokenization_of_an_earlier_revision_does_not_undo_an_amendment_which_needs_an_erasure`).
