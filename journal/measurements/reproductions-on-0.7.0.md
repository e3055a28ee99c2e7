# The reproductions on release 0.7.0

An independent tester, a model that wrote none of the fixes, ran all 259 reproduction scripts on the release build of f322d12f. Each starts its own cluster of unchanged programs.
Of them, 142 showed bugs of 0.6.0, and 117 are from earlier releases. Up to 30 ran at once on 24 shared cores, at a load average of 65 to 440.

| scripts | count | held unchanged | of those, in a second run too | held adapted | did not hold |
|---|---|---|---|---|---|
| lost data | 37 | 35 | 35 | 2 | 0 |
| wrong answers | 32 | 31 | 31 | 1 | 0 |
| crashes, hangs and lasting outages | 32 | 29 | 29 | 1 | 2 |
| access, audit and privacy | 34 | 32 | 32 | 1 | 1 |
| other broken promises | 7 | 5 | 5 | 2 | 0 |
| **bugs of 0.6.0** | **142** | **132** | **132** | **7** | **3** |
| earlier releases | 117 | 110, of which 2 only in a rerun | not run | 4 | 3 |

Some bugs are races, so one or two passes prove little. The maintainer, a model, then made a third run of the 142 on a quieter machine. It had 133 unchanged passes: the same 132, and the compaction script with no unready moment.

## Those that did not hold

| script | reason |
|---|---|
| `compaction_during_import_stalls_store` | **It held in two of five runs with a result,** once with no unready moment, at a load average below 100. In the other three, at about 300 or more, a node was not ready for 11, 4.6 and 3.4 s, against a limit of 2 s, and a few saves got 503. The last of those had reserved cores but a busy disk. The control held under similar load, with 1.6 s. Two more runs were cut off after 100 s; those that held took 58 and 215 s. No run gave a wrong complete verdict. So [the fix](../bugs/compaction-never-catches-up.md) does not keep every node ready on an overloaded machine, and the cause was not isolated. |
| `lost_volumes_reject_named_tokens` | [Known issue](../bugs/lost-volumes-reject-named-tokens.md), in both runs. The named token gets no verdict; the follower now keeps running. |
| `amendment_keeps_erased_phone_testable` | [Known issue](../bugs/checksum-of-erased-identifier.md), in both runs. |
| `known_33_missing_member_exposes_cohort`, `known_34_join_isolates_member`, `known_35_holder_attributes_expiry` | [Known issues](../../docs/known-issues.md) of privacy from earlier releases, twice each. The last two needed the adapted consent and parser below. |

## Adapted scripts

Each of these failed unchanged. The first seven held in three of three runs once adapted, and their adapted versions still showed the bug on 0.6.0, in one run each.

| script | why it failed | adaptation |
|---|---|---|
| `purge_during_restore_erases_suspended` | It waits for the state `expired`. | It also accepts `suspended`. |
| `decision_entry_has_two_copies` | With a follower killed after 0.25 s, no decision is acknowledged. | The kill follows after 1.1 s, or earlier if the response precedes it. |
| `suspension_missing_from_cover` | It prints a suspension's `expires_at`. | That field is optional, and the import may take 110 s instead of 60 s. |
| `follow_copies_unchanged_import` | Backups now have the audit log: three imports of 20,000 saved rows add 0.98 MB to 5.2 MB. | The audit log's growth is subtracted, which allows that much more than the original. On 0.6.0 they add 14.7 MB. |
| `unapproved_restore_is_written` | Its list of reports needs an approval. | It grants one. |
| `concurrent_imports_share_files` | The file of rejected rows has another name. | It opens the file that the command names. |
| `newcomer_absent_since_aggregator_start` | `--add` needs consent. | The members give it. |
| `holder_substitution_skips_approval`, `withdrawn_version_corrupts_sums` | The same. | The same. Each held twice. |
| `stall_reveals_token_to_aggregator` | It parses the former query protocol. | It parses the new one. It held twice. |
| `stale_cover_after_mass_change` | Its set-up timed out while 400,000 identifiers were scored. | Two timeouts before the checked stop are tripled, and no assertion changed. It held once. Another tester measured 35 s for that scoring, against 24 s on 0.6.0. |

## Failures that did not repeat

- `read_error_counts_reports_twice` and `refusal_burst_aborts_coordinator` failed in their set-up at a load average of about 400, and held in one rerun each.
- In the second run, `slightly_slow_uplink_fails_siblings` found the machine too busy for its set-up, and held in a rerun.
- Also in that run, one job's ports were in use by an unidentified process, so 73 scripts failed at their start. Two of them are outdated, and the other 71 held on free ports.
