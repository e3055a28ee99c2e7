# The audit log kept identifiers, and its output could be forged

**Found by** the independent tester of access control, a model.

| symptom | cause | fix | test |
|---|---|---|---|
| `audit verify --file` accepted an archive without its first entries. | The chain's start came from the file. | The file starts with entry 1, or directly after `--after`. | `archive_without_its_first_entries_or_with_added_fields_fails` |
| It accepted added fields. | The hash covered the parsed entry, which lacks them. | A line must equal its entry's JSON. | the same |
| A report ID printed like another ID with a reason. | `audit list` quoted only the reason. | It quotes a caller or a detail that could pass for other fields. | `no_report_id_or_caller_imitates_other_fields` |
| `email:jane@example.com`, `ip-81.2.69.142` and `card4539...` stayed in reasons and details. | One split kept the label in the word, and the other cut the address. | Two more splits, and each candidate is also tested without its label. | `identifiers_are_found_within_text_and_references_are_not` |

**Cost.** A script that verifies a later archive must pass `--after`. Entries that already have such an identifier keep it until they are pruned, since changing one would break the chain.
