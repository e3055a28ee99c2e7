# `import --rebuild` counted rows of release 0.3.0 twice

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** On old snapshots, a row that 0.3.0 had saved without its Java-form address was saved again, even if it was retracted.

**Cause.** A store that is behind refused reads, so `--rebuild` skipped the lookup of the former ID.

**Fix.** `GET /v1/reports/{id}?restore=true` reads from any store that takes a restore, and `--rebuild` uses it.

**Cost.** Nodes of release 0.4.0 refuse that read while they are behind, so a rebuild with such rows needs upgraded nodes.

**Tests.** `member_rebuilt_from_files_counts_only_once_it_accepts_the_loss`.
