package nilhaven.client;

import java.time.Instant;
import java.util.List;
import java.util.UUID;

/** Decodes response bodies, and ignores unknown fields. Any other document is an {@link IllegalArgumentException}. */
final class Responses {
    private static final String PROBLEM_TYPE_PREFIX = "urn:nilhaven:problem:";

    private Responses() {
    }

    static QueryResponse decodeQueryResponse(JsonObject body) {
        UUID queryId = UUID.fromString(body.getString("query_id"));
        return switch (body.getString("status")) {
            case "verdict" -> new VerdictResponse(
                    queryId,
                    body.getEnum("verdict", Verdict.class),
                    body.getList("identifiers", Responses::decodeEntry),
                    body.getInt("responders"),
                    body.getInt("min_responders"),
                    body.getInt("members_counted"),
                    body.getInt("member_count"),
                    body.get("complete", Boolean.class),
                    body.getFlag("may_include_expired"),
                    body.getFlag("may_use_former_report_age"));
            case "not_enough_members" -> new Refusal(
                    queryId,
                    body.get("final", Boolean.class),
                    body.getEnum("cause", RefusalCause.class),
                    body.getInt("min_responders"));
            default -> throw new IllegalArgumentException("the body is neither a verdict nor a refusal");
        };
    }

    static ReportOutcome decodeOutcome(JsonObject receipt) {
        if (!receipt.has("report_id")) {
            throw new IllegalArgumentException("the body is not a report's receipt");
        }
        return receipt.getEnum("outcome", ReportOutcome.class);
    }

    static List<ReportOutcome> decodeOutcomes(JsonObject body, int expectedCount) {
        List<ReportOutcome> outcomes = body.getList("results", Responses::decodeOutcome);
        if (outcomes.size() != expectedCount) {
            throw new IllegalArgumentException("expected " + expectedCount + " results, found " + outcomes.size());
        }
        return outcomes;
    }

    static SavedReport decodeSavedReport(JsonObject body) {
        ReportState state = body.getEnum("state", ReportState.class);
        List<Identifier> suspended = body.has("suspended_identifiers")
                ? body.getList("suspended_identifiers", Responses::decodeIdentifier)
                : List.of();
        return new SavedReport(decodeReport(body), state, body.get("revision", Long.class), suspended);
    }

    static Report decodeReport(JsonObject body) {
        return new Report(
                body.getString("report_id"),
                body.getList("identifiers", Responses::decodeIdentifier),
                body.getEnum("category", Category.class),
                Instant.parse(body.getString("confirmed_at")),
                body.has("amount_minor") ? body.get("amount_minor", Number.class).longValue() : null,
                body.getStringOrNull("currency"),
                body.has("expires_at") ? Instant.parse(body.getString("expires_at")) : null,
                body.has("level") ? body.getInt("level") : null);
    }

    static Identifier decodeIdentifier(JsonObject fields) {
        return new Identifier(
                new IdentifierType(fields.getString("type")),
                fields.getString("value"),
                fields.getStringOrNull("country"),
                fields.has("role") ? fields.getEnum("role", Role.class) : Role.SUSPECT);
    }

    static ReportPage decodePage(JsonObject body) {
        List<SavedReport> reports = body.getList("reports", Responses::decodeSavedReport);
        return new ReportPage(reports, body.getStringOrNull("next_after"));
    }

    static ProblemException decodeProblem(int status, JsonObject body) {
        // API gateways have problem documents of their own, with the same fields.
        if (!body.getString("type").startsWith(PROBLEM_TYPE_PREFIX)) {
            throw new IllegalArgumentException("type does not start with " + PROBLEM_TYPE_PREFIX);
        }
        return new ProblemException(
                status,
                body.getString("code"),
                body.getString("detail"),
                body.getStringOrNull("field"),
                body.getFlag("needs_operator"));
    }

    private static IdentifierEntry decodeEntry(JsonObject entry) {
        if (entry.has("error")) {
            JsonObject error = entry.get("error", JsonObject.class);
            return new SkippedIdentifier(error.getString("code"), error.getString("field"), error.getString("detail"));
        }
        return new IdentifierResult(
                entry.getEnum("verdict", Verdict.class),
                entry.getInt("score_sum"),
                entry.getInt("flagged_by"),
                entry.getFlag("tampered"));
    }
}
