# Trial as a new user

A model that had read none of the source followed the README and `docs/` with a release binary, on loopback: 3
aggregators and 5 members as separate organizations, one member with 3 and then 5 nodes. It also made mistakes on
purpose, and judged each message.

## What worked as documented

| area | tried |
|---|---|
| README | `demo`, `cluster up`, `report`, `query` |
| set-up | steps 1 to 11, with most of them also out of order or in the wrong role; repair of a key share, which was restored byte for byte |
| manifest | one version that adds and removes a member and changes k and a quota; the removed member was locked out |
| import | a byte-order mark, title and total rows, semicolons, `sep=;`, Windows-1252, damaged numbers; a rerun of 5,000 rows saved nothing twice |
| scoring | the Python example gave its level; while it was paused, its member was absent instead of 0 |
| nodes | replacement from an empty directory, growth from 3 to 5, writes with two of five stopped |
| backup | restore into five empty nodes, with retractions; a truncated file was refused |
| HTTP | 33 requests for retries, conflicts, expiry, retraction and malformed input; `/metrics`, the audit log |
| identifiers | the 50 stored cases through HTTP, and about 140 other spellings. None got a wrong token. |

Not tried: the systemd units, the console in a browser, a second committee, a complete CA rotation and the Rust client.

## Findings and fixes

| kind | finding | fix |
|---|---|---|
| a variable overrides an option | `--token` lost to `NILHAVEN_TOKEN_FILE`, so the command silently used another credential. `--dir` failed whenever `NILHAVEN_URL` was set. | Options override all connection variables. |
| output replaces input | `export history.csv` replaced the file that had just been imported, and `backup` had no check either. `export x.xlsx` wrote JSON Lines. | `export` needs `--overwrite` and a known extension; `backup` replaces only a backup. |
| no way to get the token | No page said where it is. `api-token.json` as `--token-file` gave "contains a control character", as did a file's last newline in Python. | `org token`; a specific message; Python trims the token and splits URLs at commas. |
| a bank's own vocabulary | Category labels could not be mapped, and `Authorised push payment` was rejected. | `--category-label`, and British spelling. |
| a failed step leaves files | `org init` under a taken name left keys that blocked the retry. A mistyped exchange was created, and reported as having 0 aggregators. | Both are checked first. |
| one node stops a group command | `manifest publish` returned at the first failing URL, and did not mention a draft that was not finalized. | It warns about both, and fails if no node was reached. |
| a message names a symptom | `nilhaven member` on an aggregator's file, a mistyped `--add`, an existing draft, missing `--store-peers`, an unquoted identifier, `--dir` of a stopped cluster, a retracted ID, `status` errors without their URL. | Each names the cause or the option. |
| repeated text | Errors that include their cause printed it twice; a certificate error was logged on every retry. | The printer omits a repeated cause. |
| a valid spelling is refused | Mexican numbers with a prefix from before 2019, such as `+52 1`. | Accepted. No existing token changes. |
| stale or missing docs | The `config generate` example failed `config check`; the default of `worker_threads` was wrong for aggregators; the steps to grow a member and to change its scorer were too short to follow. | Corrected. |

## Left as it is

- A member node starts from another member's data directory. Fixed afterwards: a marker file names the directory's owner.
- `confirmed_at` may be in the future, so a year typed as 2204 never decays. A check would make a report's validity
  depend on a clock, and a restore could then refuse what a save accepted.
- Retracting a mistyped ID reserves that ID for ever. This is what stops a delayed save, and the message says so.
- TLS errors keep the library's names. `docs/clients.md` explains the common ones.
