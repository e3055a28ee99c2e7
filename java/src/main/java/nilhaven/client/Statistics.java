package nilhaven.client;

import java.time.LocalDate;

/**
 * The member's own queries of the UTC days {@code from} to {@code to}.
 *
 * @param peerOnlyHits the hits on identifiers that the member had not reported itself
 * @param hitRate null without a verdict
 * @param falseAlarmRate the share of false alarms among the hits with an outcome, or null without one
 */
public record Statistics(
        LocalDate from,
        LocalDate to,
        long verdicts,
        long hits,
        long peerOnlyHits,
        Double hitRate,
        OutcomeTotal confirmedHits,
        OutcomeTotal falseAlarms,
        OutcomeTotal missedFraud,
        OutcomeTotal confirmedClear,
        Double falseAlarmRate) {
}
