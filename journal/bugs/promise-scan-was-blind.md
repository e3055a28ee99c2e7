# The promise check's scan could not see an encrypted store

**Found by** a review of the tests of 0.6.0, by a model. The independent tester on separate machines, a model, found the second fault.

**How it showed.** The scan searched raw bytes. Once stores were encrypted, its positive control failed every run, and was removed with the search for retracted identifiers.
A store with another member's identifiers then passed. In a cluster directory that was copied to another path, the scan was inconclusive, or read the original's files.

**Cause.** The tool has only Python's standard library, which reads neither the storage engine's files nor AES-GCM-SIV. It took the data directories from the absolute paths in `cluster.json`.

**Fix.** The example program `decrypt_store` prints a database's live rows, with the code of the end-to-end tests. Each store must have its own member's identifiers, and no other member's or retracted one.
The raw search remains. A data directory inside a node's directory is found relative to `--dir`.

**Tests.** `tests/promises/test_store_scan.py` moves a real cluster whose stores hold a foreign, a retracted and no identifier. The raw search finds nothing in them, and the scan reports each.
A run of `local` with two scenarios and 13,277 reports had no violation of P3.

**Cost.** `local` and `scan` need that program, and `scan` needs stopped nodes. Overwritten rows are not searched.
