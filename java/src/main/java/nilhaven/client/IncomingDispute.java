package nilhaven.client;

import java.time.Instant;
import java.util.List;

/**
 * A dispute about the member's reports.
 *
 * @param reportIds the first 1,000 of {@code reportCount}
 * @param identifier null once no report has it
 * @param decision null until the staff decide
 * @param suspendedCount the number of reports in which this or another dispute suspends the identifier
 * @param laterReportIds those that have named the identifier only after its suspension or retraction
 */
public record IncomingDispute(
        String id,
        List<String> reportIds,
        Identifier identifier,
        Instant receivedAt,
        Instant reviewEndsAt,
        Decision decision,
        long reportCount,
        long suspendedCount,
        List<String> laterReportIds) {
    public IncomingDispute {
        reportIds = List.copyOf(reportIds);
        laterReportIds = List.copyOf(laterReportIds);
    }
}
