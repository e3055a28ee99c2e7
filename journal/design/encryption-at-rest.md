# Encryption at rest

## Problem

`grep` found card numbers in the data directories and backups of release 0.5.0. The search rows also had an unkeyed 64-bit hash of each identifier,
from which card and phone numbers can be enumerated, so encrypting the records alone would not have been enough.

## Where to encrypt

| option | finding |
|---|---|
| pages, in a table format of our own ([layout](store-layout.md)) | It would hide report IDs and meet the byte targets, but makes an LSM tree ours. Not built. |
| **values, above `fjall`** | One wrapper covers the log, the records and every later row type. Keys stay readable, and each value grows by its tag. |

AES-GCM-SIV needs no stored nonce, since a repeated one reveals only equal values under one row key. AES-GCM would have cost 12 more bytes a record.
Each version of a database has its own key, so the existing rewrite is also the rotation, and a snapshot is simply encrypted again by its receiver.

## The search hash

| option | finding |
|---|---|
| a key for each node or each rotation | The hash is in the log, and a sweep's replicated position is in its order. Every change of leader between different keys would restart the sweep. |
| a random key, set through the log | Applying that entry would rebuild all search rows, and block every replica at once. |
| **a key from the fingerprint key** | All nodes have it already. It cannot be rotated, which the manual says. `keys.command` therefore supplies the fingerprint key too. |

The new hash is a keyed function of the old one, not of the identifier. That lets the conversion map queue rows and unapplied log entries, which lack the identifier.
A running sweep starts again, because its position has no meaning in the new order.

## The first key

A new key file would need a coordinated upgrade step, and would be missing from every copy of an organization directory that was made under the 0.5.0 manual.
After the loss of a site, such a member could not read its backups. So the first storage key is derived from the fingerprint key, which those copies have.

## Backups

The command has only a URL and a token, so a node derives the key of each file for it. The price: a restore at another member needs `--keys` or `--plaintext`.
The `age` format was considered. Its crate was not tried; the chunk layout is the same STREAM construction.

## An upgrade from release 0.5.0

A cluster of that release imported 600,000 identifiers, retracted a report and compacted. One node was then killed twice during its conversion. Afterwards the export was
identical, a search and verdicts were right, the earlier backup restored, and `grep` found the sampled card numbers in no file of the three nodes; before, in nine.
A directory of the unreleased version 4 from before the encryption does not open: it counts as corrupt.

## Tests of erasure

A search of the files finds nothing once they are encrypted, with or without erasure. Those tests are now unit tests, in which one reserved key leaves values in plaintext.
