# Upholding one dispute ended another's suspension

**Found** by the independent tester, a model: suspend dispute A, suspend B about the same report, and uphold A. The report was live again, although B was still suspended.

**Cause.** A suspension is an amendment of the expiry, and each dispute remembered the former expiry for itself. B found the report already expired, and so remembered nothing.

**Fix.** The suspension is one row for each report, `SharedSuspension`, with the IDs of the disputes that hold it. The last one to be decided restores the expiry.
