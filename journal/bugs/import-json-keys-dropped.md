# A JSON Lines import dropped keys without listing them

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** With `--column email=email2`, the key `email` was not saved, and nothing said so.

**Cause.** Only CSV had a summary of columns and a check of the mappings.

**Fix.** The first pass collects the keys, lists them like columns, and refuses a mapping that no row has. A mapped identifier type still
displaces the column with its own name: reading both would change derived IDs, and would report a column that a user has displaced on
purpose. The manual now says so.

**Tests.** `json_keys_are_listed_and_checked_like_columns`.
