# Derived IDs from canonical content

**Problem.** A derived ID hashed the forms of normalization version 1. So `payee@ya.ru` and `payee@yandex.ru`, or `<NA>` and an empty cell, made two reports, and one outlived the other's retraction.
An [earlier attempt](../bugs/import-marker-changes-derived-id.md) kept those IDs and looked up the canonical one. It revived reports, because a canonical row cannot list its aliases, and a `submit` token skipped the lookup.

**Decision.** Reverse the direction. A new report always gets the hash of its canonical content, which for nearly all rows is the ID that they always had. Where the two differ, the importer looks up the row's former ID, and those of
its aliases in the file, since 0.5.0 shared them. If one is live or retracted, the row is that report. The lookup is never skipped: `GET /v1/report-state` needs only the scope `submit`.

| Other option | Why not |
|---|---|
| Hash a source's name and the identifiers, with a cut-off date for old stores | Every file without IDs needs a new option, and old cases cannot be added later. |
| Reject such rows for a `submit` token | Breaks a documented command for every `me.com` address. |
| Send the former IDs with the batch | Atomic, but changes the store's log for a few rows. |

This also ends the conflict of a rerun with `--skip-invalid`, when 0.4.0 had saved a cell that is dropped now: the ID shows that it is the same row.
And the cause of a rejected row now names the ID that 0.4.0 derived from an ambiguous amount or a similar label.

**Attacks** by the independent reviewer of the design, a model:

- The route lets a `submit` token test IDs without saving anything. It now takes only `import-` IDs, so the caller must guess a whole row.
- An alias that an earlier release saved is not found from a file that has only another spelling. For a retracted report no fix exists, since only its ID is kept. A live one could be found by a search,
  but that costs every row of every import a second OPRF evaluation and the scope `read`. Both stay as a limit.

**Cost.** At least one request for each row with an alias or a marker. An ID now depends on the store: an empty store that gets an old file and then an old backup has such a row twice, so the manual gives the order.

**Check.** Clusters of 0.4.0 and 0.5.0 imported `spellings.csv` at two members, as 24 and 16 reports, and each member retracted a different half. After the upgrade, imports with an admin token, with a `submit` token
and without `--skip-invalid` changed no live or retracted ID. `a_file_with_aliases_that_an_earlier_release_imported_changes_nothing` repeats this from those releases' output.

## Aliases that the file lacks

The independent tester of the store, a model, imported rows at `me.com` with 0.5.0, and the same rows at `icloud.com` after an upgrade: a live one counted twice, and a retracted one again.
Most aliases can be listed after all. The importer now also looks up the IDs under a provider's other domains, an IMEI without its check digit, a UDID with its hyphen, hexadecimal groups in upper case,
and the former mobile numbers of Brazil and Argentina. Unlike a search, that finds retracted reports, and needs no OPRF.

It costs 1 to 7 requests for each such identifier in a row without a `report_id`, at any store, since no store records which releases have filled it.
An alias with arbitrary text, such as a 6to4 address, cannot be listed, and stays open.
The tests are `a_row_keeps_the_id_of_an_alias_that_only_an_earlier_file_had` and `known_issue_an_alias_with_arbitrary_text_that_only_an_earlier_file_had_counts_twice`.

## The search, built and rejected

A prototype of 15 lines searched for the first identifier of each row with a derived ID, and took the ID of an imported report with the same content.
Release 0.5.0 imported three 6to4 addresses, and one report was retracted. After the upgrade, a file had their IPv4 addresses.

| | without the search | with it |
|---|---|---|
| sum for a live report, expected 1 | 2 | 1 |
| sum for the retracted one, expected 0 | not run | 1 |
| import of 10,000 new email addresses, three alternating runs | 4.0, 4.0 and 2.0 s | 10.0, 8.0 and 9.0 s |

The times are from a debug build on an overloaded machine. So the search ends the double count of a live report, but still revives a retracted one, at least doubled the time of an ordinary import, and needs the scope `read`.
It cannot be limited to suspicious rows: any IPv4 address has 6to4 forms, and any row without a device may have had `<NA>`.
A duplicate check by content in the store would need neither a request nor a scope. It changes the outcomes of the store's log, and was not tried.
