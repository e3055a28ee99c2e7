# A usage error repeated an identifier

**Found by** the independent tester of the clients, a model.

**How it showed.** `report --category email:X` and `report get ID email:X` printed the address to standard error.

**Cause.** The [earlier fix](bug-command-repeats-identifier.md) covered only the identifier arguments. The argument parser quotes every argument that it rejects.

**Fix.** For `query` and `report`, the parser's error has `<redacted>` instead of the argument, unless that consists of letters, `_` and `-`.

**Cost.** A malformed date or number is redacted too. The error still names the option and the cause.

**Limit.** The cause can quote a value without `TYPE:` that is passed as a time, URL, path or log filter, or any value in `--url=VALUE` and the like.
`known_issue_an_invalid_time_is_repeated_in_its_error` is expected to fail.

**Test.** `a_usage_error_does_not_repeat_an_identifier`.
