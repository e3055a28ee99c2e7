package nilhaven.client;

import java.time.Instant;
import java.util.List;

/**
 * A dispute about the member's reports.
 *
 * @param identifier null once none of the reports has it
 * @param decision null until the staff decide
 */
public record IncomingDispute(
        String id,
        List<String> reportIds,
        Identifier identifier,
        Instant receivedAt,
        Instant reviewEndsAt,
        Decision decision) {
    public IncomingDispute {
        reportIds = List.copyOf(reportIds);
    }
}
