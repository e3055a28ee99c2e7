package nilhaven.client;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** The routes of outcomes and statistics, and the encoding and decoding of their bodies. */
final class StatisticsRequests {
    private StatisticsRequests() {
    }

    static Request<List<ReportOutcome>> forOutcomes(List<OutcomeRecord> records) {
        List<JsonObject> outcomes = records.stream().map(StatisticsRequests::encodeRecord).toList();
        JsonObject body = JsonObject.EMPTY.with("outcomes", outcomes);
        return Request.of("POST", "/v1/outcomes", body, response -> decodeResults(response, outcomes.size()));
    }

    static Request<Statistics> forStatistics(LocalDate from, LocalDate to) {
        StringJoiner parameters = new StringJoiner("&", "?", "").setEmptyValue("");
        if (from != null) {
            parameters.add("from=" + from);
        }
        if (to != null) {
            parameters.add("to=" + to);
        }
        return Request.of("GET", "/v1/statistics" + parameters, null, StatisticsRequests::decodeStatistics);
    }

    private static JsonObject encodeRecord(OutcomeRecord record) {
        return JsonObject.EMPTY
                .with("query_id", record.queryId().toString())
                .with("verdict", record.verdict())
                .with("outcome", record.outcome())
                .withOptional("amount_minor", record.amountMinor())
                .withOptional("currency", record.currency())
                .with("revision", record.revision());
    }

    private static List<ReportOutcome> decodeResults(JsonObject body, int expectedCount) {
        List<?> results = body.get("results", List.class);
        if (results.size() != expectedCount) {
            throw new IllegalArgumentException("expected " + expectedCount + " results, found " + results.size());
        }
        return results.stream()
                .map(result -> ReportOutcome.valueOf(String.valueOf(result).toUpperCase(Locale.ROOT)))
                .toList();
    }

    private static Statistics decodeStatistics(JsonObject body) {
        return new Statistics(
                LocalDate.parse(body.getString("from")),
                LocalDate.parse(body.getString("to")),
                body.get("verdicts", Long.class),
                body.get("hits", Long.class),
                body.get("peer_only_hits", Long.class),
                decodeRate(body, "hit_rate"),
                decodeTotal(body, "confirmed_hits"),
                decodeTotal(body, "false_alarms"),
                decodeTotal(body, "missed_fraud"),
                decodeTotal(body, "confirmed_clear"),
                decodeRate(body, "false_alarm_rate"));
    }

    private static Double decodeRate(JsonObject body, String name) {
        return body.has(name) ? Double.valueOf(body.get(name, Number.class).doubleValue()) : null;
    }

    private static OutcomeTotal decodeTotal(JsonObject body, String name) {
        JsonObject total = body.get(name, JsonObject.class);
        JsonObject amounts = total.get("amounts_minor", JsonObject.class);
        Map<String, Long> amountsMinor = new HashMap<>();
        amounts.forEach((currency, amount) -> amountsMinor.put(currency, amounts.get(currency, Long.class)));
        return new OutcomeTotal(total.get("count", Long.class), amountsMinor);
    }
}
