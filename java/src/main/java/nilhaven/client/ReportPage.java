package nilhaven.client;

import java.util.List;

/**
 * One page of reports.
 *
 * @param nextAfter the {@code after} of the next page, or null on the last one
 */
public record ReportPage(List<SavedReport> reports, String nextAfter) {
    public ReportPage {
        reports = List.copyOf(reports);
    }
}
