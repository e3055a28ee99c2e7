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
  depend on a clock, and a restore could then refuse what a save accepted. Fixed afterwards: only a new report is refused.
- Retracting a mistyped ID reserves that ID for ever. This is what stops a delayed save, and the message says so.
- TLS errors keep the library's names. `docs/clients.md` explains the common ones.

## Second trial: the upgrade from 0.1.0

Another model, starting without the source or the first trial, followed the docs at 15a7bdb: 3 aggregators and 4
members of 3 nodes as separate organizations, on loopback. The 0.1.0 executable made the keys, the configuration and the
data: 1,513 live reports, 4 retractions and 20 final answers. Two reports were retracted after the answers, so that an answer
computed again would differ.

| step | result |
|---|---|
| one member node upgraded | Not ready, but its store rejoined the two old nodes and it took their writes. |
| 1 of 3 aggregators upgraded | The old nodes still gave verdicts. |
| 2 of 3 | Every query was refused, on both versions: after a majority has restarted, recovery needs all nodes. |
| everything upgraded | Each member's backup equalled its earlier one, apart from a report added meanwhile. The 20 answers had the same bytes. |
| back to 0.1.0, and forward again at once | These and 20 answers given by the new version had the same bytes. All 4 members counted 1 s after the start. |

These also worked as documented: the demo, the ceremony with both executables, the Python scorer and client, retraction, a
manifest change, a member node and an aggregator from empty directories, an aggregator at a new address, a complete CA
rotation, the console in Chromium, and `/metrics`. Of 202 variants of two CSV files and one JSON Lines file (encodings,
delimiters, title rows, spellings of numbers and dates), none was misread. Not tried: systemd, a second committee, HTTPS
and the Rust client.

| kind | finding | fix |
|---|---|---|
| a missing procedure | The only upgrade step was "wait for `/readyz` before the next node", which never ends across a protocol version. No page said how to replace an aggregator. | Both are in `docs/operations.md`, and the changelog has the upgrade. |
| two releases look the same | Both executables said 0.1.0, in `--version`, the status and the metrics. | 0.2.0; `--version` names the protocol. |
| a cause is only in the log | With its scoring service stopped, a member was left out of every verdict, while its `status` and console said "ready" and none of its alerts had a rule for it. A wrong protocol version showed as "disconnected". | The status has `decline_cause` and `dial_error`, which the command and the console print. `NilhavenScorerFailing`. |
| a stale input is used silently | `config renew` after `org rotate-ca` and `manifest publish`, but before `manifest accept`, said "renewed" and issued from the old CA. | `renew` and `generate` warn. They do not refuse, because a node may need replacing during a rotation. |
| a default is taken from the wrong machine | `config generate` wrote its own machine's core count as an aggregator's `worker_threads`. | The key is omitted. |
| an unannounced wait | `cargo run --release -- demo` in a fresh clone compiled for 5.5 minutes (29 minutes of CPU time, on 32 loaded cores) before a demo of 3 s. | The README says so. |
| a claim is too wide | The demo began with "without revealing who asked", and then showed that aggregators see it. | "No bank learns". |

A failing scorer does not make the node unready: a load balancer would then stop the member's own queries, which still
work. The cause is shown for a minute at most, since a node that declines may get no further batch to clear it.

Left as it is: an amount in scientific notation is rejected, because a spreadsheet may have rounded it. A
`successor_count` above 2 acts as 2. `import` rejects an exported row that 0.1.0 saved with a date in the future,
while `restore` accepts it.
