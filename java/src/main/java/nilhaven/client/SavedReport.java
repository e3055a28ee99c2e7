package nilhaven.client;

/** A report as the member stores it, with its identifiers in canonical spelling. A save has revision 1. */
public record SavedReport(Report report, ReportState state, long revision) {
}
