# The advised `--column iban=payee.iban` read nothing

**Found by** the independent tester of the clients, a model.

**How it showed.** With the option that the error advised, a flagged payee was `clear`.

**Cause.** Nested values were sampled under their paths, but mappings applied only to top-level keys, and a mapped key may be in no row.

**Fix.** One traversal both samples and reads nested values, to a depth of 12. Samples record how their column is read, and decode JSON escapes.

**Cost.** With any `--column`, the ignored objects of each line are parsed again.

**Tests.** `a_mapped_key_is_read_at_any_depth`.
