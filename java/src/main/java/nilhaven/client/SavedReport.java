package nilhaven.client;

import java.util.List;

/**
 * A report as the member stores it, with its identifiers in canonical spelling. A save has revision 1.
 *
 * @param suspendedIdentifiers those for which it does not count, because a dispute suspends them
 */
public record SavedReport(Report report, ReportState state, long revision, List<Identifier> suspendedIdentifiers) {
    public SavedReport {
        suspendedIdentifiers = List.copyOf(suspendedIdentifiers);
    }

    /** Creates a report without a suspension. */
    public SavedReport(Report report, ReportState state, long revision) {
        this(report, state, revision, List.of());
    }
}
