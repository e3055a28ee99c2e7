package nilhaven.client;

import java.util.List;
import java.util.UUID;

/**
 * A verdict, which is final.
 *
 * @param verdict the worst in {@code identifiers}
 * @param identifiers one entry for each identifier, in the order of the query
 * @param responders how many members answered live; at least {@code minResponders}
 * @param membersCounted how many of the {@code memberCount} members have their reports in the sums
 * @param isComplete whether all do; otherwise {@link Verdict#CLEAR} may miss a report
 * @param mayIncludeExpired whether a member is covered or its time lags, so that its report may count after its expiry
 * @param mayUseFormerReportAge whether a report may count, or be missing, by an earlier maximum report age
 */
public record VerdictResponse(
        UUID queryId,
        Verdict verdict,
        List<IdentifierEntry> identifiers,
        int responders,
        int minResponders,
        int membersCounted,
        int memberCount,
        boolean isComplete,
        boolean mayIncludeExpired,
        boolean mayUseFormerReportAge) implements QueryResponse {
    public VerdictResponse {
        identifiers = List.copyOf(identifiers);
    }
}
