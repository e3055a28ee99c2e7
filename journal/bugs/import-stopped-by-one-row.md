# One row that the node refused stopped an import on every run

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `JAN.PLÁŠŤ@FIRMA.CZ` ended an import of 60,000 rows with a 422 that named no line.

**Cause.** The importer validated the spelling and sent the canonical value, which looked like misdecoded text to the node. A 422 was fatal.

**Fix.** The importer validates the canonical value too. A 422 that names a report rejects its rows, and the rest of the batch is sent
again, since a node of another release has other rules.

**Cost.** A value that is not canonical is normalized twice.

**Tests.** `the_node_accepts_every_report_that_the_importer_reads`, `a_row_that_the_node_refuses_does_not_stop_the_import`.
