package nilhaven.client;

import java.util.Objects;
import java.util.UUID;

/**
 * The outcome of one of the member's own queries. Only a higher {@code revision} replaces a saved one.
 *
 * @param verdict the verdict that the query got
 * @param amountMinor the payment's amount in minor units of {@code currency}, or null
 */
public record OutcomeRecord(
        UUID queryId, Verdict verdict, PaymentOutcome outcome, Long amountMinor, String currency, long revision) {
    public OutcomeRecord {
        Objects.requireNonNull(queryId, "queryId");
        Objects.requireNonNull(verdict, "verdict");
        Objects.requireNonNull(outcome, "outcome");
    }

    /** Creates the first revision, without an amount. */
    public OutcomeRecord(UUID queryId, Verdict verdict, PaymentOutcome outcome) {
        this(queryId, verdict, outcome, null, null, 1);
    }

    /** Returns a copy with the payment's amount. */
    public OutcomeRecord withAmount(long amountMinor, String currency) {
        return new OutcomeRecord(queryId, verdict, outcome, amountMinor, currency, revision);
    }

    /** Returns a copy with {@code revision}. */
    public OutcomeRecord withRevision(long revision) {
        return new OutcomeRecord(queryId, verdict, outcome, amountMinor, currency, revision);
    }
}
