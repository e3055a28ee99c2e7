# Normalization version 2

Version 1 gave different tokens to one mailbox, handset or phone number, and accepted placeholders. Fixing
that changes saved tokens, query fingerprints and derived report IDs.

## Two stages

A store has only the canonical forms of version 1, not the spellings. So version 2 is version 1's parser, then
`resolve_alias`, a function of the parsed form alone, then checks that only reject. A property test asserts that
a migrated identifier equals its spelling's new form. `4915123450001` in DE cannot be repaired from
`+494915123450001`, which is a valid number too, so that spelling is rejected and a saved one stays as it is.

A test that removes the `+` or the leading zeros from every example number found two more misreads, in Gabon
and Hungary. 16-digit IMEIs are merged only after a reporting body's prefix, because the rule would otherwise
merge every 100 sequential numeric IDs.

## Migration

| Option | Result |
|---|---|
| Query both tokens | impossible: a querier cannot list all old forms of a new one |
| A new manifest version starts it | needs a round of signatures, and a period with both versions |
| An offline command | tokens need running aggregators |
| The wire version implies it, and each store's leader migrates (chosen) | no operator step; the member is left out meanwhile |

Every node starts with its levels withheld, from live answers and from publishing, until it reads the version
from the replicated state. An empty state does not start at version 2, because it may replay an older log.
The migration's writes skip the write gate, which waits for a publication. My first version returned a missing
lease as an I/O error from the disk thread, which the store took for a failed disk. The duration on a large store
is not measured.

## Retries

A query decided under version 1 now gets a conflict or a 422. Running it with the old identifiers would score old
tokens if its ID had no value, and keeping the old forms in all fingerprints would make the new spellings conflict.
So the gateway submits it as `is_retry_only`, which opens an existing value and is never scored. Derived report IDs
keep the old forms, or importing a file again would bring back retracted reports.

Checked on a directory that the 0.2.0 executable wrote: 3 of 5 reports were retokenized, the first complete verdict
flagged every valid identifier, and all 5 queries and 5 reports kept their answers.

## Reports in rows that are not adjacent

Saving such a report whole or not at all needs a pass before the upload. It keeps 16 bytes per report, in temporary
files. For 1,000,000 rows on a busy machine, three runs: that pass took 1.55 to 1.90 s, and both passes with
conversion 4.5 to 4.7 s on one thread. The dry run of 0.2.0, with its output, took 3.2 to 3.4 s. The pass allocates
every cell, which a reader of IDs alone would avoid.

## Cost of normalization

Three runs of `normalization_speed` on a busy machine varied by up to 2 times. Within that, most types are unchanged.
An opaque device ID takes about 50 ns more, and non-ASCII text up to 0.3 µs more. The check for misdecoded text cost
0.7 µs until it was limited to runs of non-ASCII characters.
