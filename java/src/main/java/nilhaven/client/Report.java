package nilhaven.client;

import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * A fraud report. The last four components are optional, and null if absent.
 *
 * @param reportId the caller's reference, which makes a retry count once
 * @param amountMinor the loss, in minor units of {@code currency}; one above {@link Long#MAX_VALUE} is read as that
 * @param level the report's own level, from 1 to 4; without it, the member's scorer decides
 */
public record Report(
        String reportId,
        List<Identifier> identifiers,
        Category category,
        Instant confirmedAt,
        Long amountMinor,
        String currency,
        Instant expiresAt,
        Integer level) {
    public Report {
        Objects.requireNonNull(reportId, "reportId");
        identifiers = List.copyOf(identifiers);
        Objects.requireNonNull(category, "category");
        Objects.requireNonNull(confirmedAt, "confirmedAt");
    }

    public Report(String reportId, List<Identifier> identifiers, Category category, Instant confirmedAt) {
        this(reportId, identifiers, category, confirmedAt, null, null, null, null);
    }

    public Report withIdentifiers(List<Identifier> identifiers) {
        return new Report(reportId, identifiers, category, confirmedAt, amountMinor, currency, expiresAt, level);
    }

    public Report withCategory(Category category) {
        return new Report(reportId, identifiers, category, confirmedAt, amountMinor, currency, expiresAt, level);
    }

    public Report withAmount(long amountMinor, String currency) {
        return new Report(reportId, identifiers, category, confirmedAt, amountMinor, currency, expiresAt, level);
    }

    public Report withExpiresAt(Instant expiresAt) {
        return new Report(reportId, identifiers, category, confirmedAt, amountMinor, currency, expiresAt, level);
    }

    public Report withLevel(Integer level) {
        return new Report(reportId, identifiers, category, confirmedAt, amountMinor, currency, expiresAt, level);
    }

    @Override
    public String toString() {
        return "Report[" + reportId + "]";
    }
}
