# A second column was ignored if its first 100 values looked harmless

**Found by** the independent tester of the clients, a model.

**How it showed.** `payout_iban` equaled `iban` up to row 150, which had a flagged account. `screen` gave `clear` and `import` omitted it, with exit status 0. A holder's column that was constant at first did the same.

**Cause.** Columns were classified by their first 100 values, and two samples were compared by position.

**Fix.** The first pass also keeps the 100 distinct values with the lowest hashes, and notes any IBAN. A value that repeats an identifier of its own row is left out, so one differing row is the whole sample.

**Rejected.** Normalizing every ignored cell under every type: a phone number takes tens of microseconds, and one address in a million names would stop an ordinary file.

**Cost.** One hash for each cell of the first pass. A file with one IBAN anywhere in an ignored column now needs an option, as it did if that row came early. A rare email address among many different names is still not noticed.

**Tests.** `a_second_column_is_compared_in_every_row`, `a_holders_column_is_constant_in_every_row`.
