# Identifier normalization

Matching is by exact token. Two spellings with different bytes are a missed fraud that nobody ever
sees, while a rejected value is an error that the caller does see. So wherever a value has two
readings, it is rejected.

## NFKC was too broad

The first idea was NFKC, then dropping everything but letters and digits. That reads a footnote mark
(`12345678¹`) as a ninth digit and `1.23457E+13` as an account, and NFKC leaves Arabic-Indic digits
alone. The crate instead folds named classes (spaces, dashes, default-ignorable characters, full-width
forms, decimal digits), and each type lists its separators.

Separators also carry information. `98765432 12-34-56` has 14 digits, and without its grouping it
would be another UK account. So the grouping must show where the sort code or routing number ends.

## Which phone numbers are complete

I removed the last digit from the library's 489 fixed-line and mobile example numbers. A number that
is still accepted gets a `clear` verdict instead of an error.

| Rule | Truncated numbers accepted | `+44 7700 900123` (unassigned range) |
|---|---|---|
| libphonenumber's "possible" | 150 | accepted |
| libphonenumber's "valid" | 21 | rejected |
| valid, or as long as the country's mobile numbers (chosen) | 39 | accepted |

"Valid" alone makes acceptance depend on the age of the metadata, and excludes spoofed numbers. The
third rule costs 18 more truncated numbers. The library gets only `+` and digits, because it drops
one or two stray letters silently and reads three as keypad digits.

## The regular expression engine of the phone library

`rlibphonenumber` compiles a country's patterns on first use, on the node's only runtime thread.
Three alternating runs of `examples/normalization_speed.rs`, on a busy machine:

| Engine | Start-up | Slowest first use of a country | Memory after all countries | E.164 | National format |
|---|---|---|---|---|---|
| `regex` (default; commit 3766373) | 14 to 19 ms | 7.4 to 10.5 ms; 33 ms in an earlier run | 53 MiB | 1.1 to 1.3 µs | 1.9 to 2.8 µs |
| `regex-lite` (chosen) | 5 to 6 ms | 0.4 to 0.5 ms | 6 MiB | 9 to 13 µs | 19 to 28 µs |

I expected the metadata to be the stall, but the patterns are. Compiling them all at start would cost
48 MiB in each of 200 processes. With `regex-lite`, a workload with 10% phone numbers and 2.3
identifiers per query pays 2 to 6 µs per query, about 1% of a query's CPU, and no query waits
measurably. A member whose traffic is mostly phone numbers can switch the feature in `Cargo.toml`.

## E.164 numbers bypass the patterns

That estimate was wrong. In a running cluster the phone library took 11 to 15 us per query, which is about
50 us per number: its automata are out of the cache by the time the next number arrives.

For `+` and digits, the only pattern that can change the result is the country's national prefix. The
library does not expose it, so `e164.rs` lists the first digits of every such prefix that does not start
with 0 (18 calling codes, decoded from the library's metadata), and sends those numbers to the library as
before. The length and validity checks still come from the library. A test compares both parsers for every
calling code and every three-digit prefix. A later metadata version with a longer, rarely matching prefix
could pass that test, so read the patterns again after an update.

An E.164 number now takes 0.65 us in a hot loop, and the library 1.1 to 1.9 us per query in the cluster.
National spellings still need the patterns (15 to 25 us in a hot loop). The `regex` engine would have
helped them too, but its stalls and memory are as above.

## IBAN library

The first version used `iban_validate`. Its country table lacks Honduras, and it needed a wrapper for
the alias check digits 00, 01 and 99. `iban_validation_rs` has that country and that check.

## Idempotence

Export and restore send canonical values through normalization again, so it must be idempotent. A
phone number whose E.164 form would lose a second trunk prefix is rejected for that reason. The
property tests passed 400,000 cases each once, and run 3,000 in CI.
