# `report --category X purge` erased the expired reports of every category

**Found by** the independent tester of the clients, a model.

**How it showed.** The command ignored `--category`, and exited with 0. `report --id A retract B` and `report --country GB search` ignored their options too.

**Cause.** The options for saving a report were accepted before a subcommand, which never reads them.

**Fix.** For every command, an argument before a subcommand is a usage error unless it is global. So are conflicting options on its two sides, as in
`token --token A list --token-file B`. Clap's `args_conflicts_with_subcommands` would also reject `--json` and the connection options.
A global option that is given on both sides still has its later value.

**Test.** `an_argument_that_a_subcommand_would_ignore_is_a_usage_error`.
