# A usage error repeated an identifier

**Found by** the independent tester of the clients, a model.

**How it showed.** `report --category email:X` and `report get ID email:X` printed the address to standard error.

**Cause.** The [earlier fix](command-repeats-identifier.md) covered only the identifier arguments. The argument parser quotes every argument that it rejects.

**Fix.** For `query` and `report`, the parser's error has `<redacted>` instead of the argument, unless that consists of letters, `_` and `-`.

**Cost.** A malformed date or number is redacted too. The error still names the option and the cause.

**Values without `TYPE:`.** The time library quoted its input, and so did the errors for a URL, a path and a log filter. `--created-at` now has its own message.
The others are replaced in one place, as the error leaves `query` or `report`: a value with a digit, `@` or `:` becomes `<value of --url>`, unless it is a URL with a scheme, or a path
that starts with `/` or `.`. Removing the value from each message would have hidden which of several URLs failed.

**Tests.** `a_usage_error_does_not_repeat_an_identifier`, `an_error_does_not_repeat_an_identifier_without_a_type`.
