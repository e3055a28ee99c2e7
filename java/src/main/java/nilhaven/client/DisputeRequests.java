package nilhaven.client;

import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The routes of disputes and flag details, and the encoding and decoding of their bodies. */
final class DisputeRequests {
    private DisputeRequests() {
    }

    static Request<Dispute> forOpening(String disputeId, Identifier identifier, Duration reviewPeriod) {
        JsonObject body = JsonObject.EMPTY
                .with("dispute_id", disputeId)
                .with("identifier", Requests.encodeIdentifier(identifier))
                .withOptional("review_period_s", reviewPeriod == null ? null : reviewPeriod.toSeconds());
        return Request.of("POST", "/v1/disputes", body, DisputeRequests::decodeDispute);
    }

    static Request<FlagDetails> forDetails(Identifier identifier) {
        JsonObject body = JsonObject.EMPTY.with("identifier", Requests.encodeIdentifier(identifier));
        return Request.of("POST", Request.DETAILS_PATH, body, DisputeRequests::decodeDetails);
    }

    static Request<Dispute> forRead(String disputeId) {
        String path = "/v1/disputes/" + Requests.encodePathSegment("disputeId", disputeId);
        return Request.of("GET", path, null, DisputeRequests::decodeDispute);
    }

    static Request<DisputePage<Dispute>> forOwnPage(String after) {
        return forPage("/v1/disputes?", after, DisputeRequests::decodeDispute);
    }

    static Request<DisputePage<IncomingDispute>> forIncomingPage(boolean onlyPending, String after) {
        return forPage("/v1/incoming-disputes?pending=" + onlyPending + "&", after, DisputeRequests::decodeIncoming);
    }

    static Request<IncomingDispute> forDecision(String id, Decision decision) {
        String path = "/v1/incoming-disputes/" + Requests.encodePathSegment("id", id) + "/decision";
        return Request.of("PUT", path, JsonObject.EMPTY.with("decision", decision), DisputeRequests::decodeIncoming);
    }

    private static <T> Request<DisputePage<T>> forPage(String prefix, String after, Function<JsonObject, T> decoder) {
        String path = prefix + "after=" + (after == null ? "" : Requests.percentEncode("after", after));
        return Request.of("GET", path, null, body ->
                new DisputePage<>(body.getList("disputes", decoder), body.getStringOrNull("next_after")));
    }

    private static FlagDetails decodeDetails(JsonObject body) {
        JsonObject counts = body.get("categories", JsonObject.class);
        Map<Category, Integer> categories = new EnumMap<>(Category.class);
        for (Category category : Category.values()) {
            categories.put(category, counts.getInt(category.name().toLowerCase(Locale.ROOT)));
        }
        return new FlagDetails(
                body.getInt("member_count"),
                body.getInt("flagged_by"),
                Map.copyOf(categories),
                body.getInt("recent"),
                body.getInt("unspecified"));
    }

    private static Dispute decodeDispute(JsonObject body) {
        JsonObject count = body.has("count") ? body.get("count", JsonObject.class) : null;
        return new Dispute(
                body.getString("dispute_id"),
                body.getEnum("state", DisputeState.class),
                Instant.parse(body.getString("opened_at")),
                Instant.parse(body.getString("review_ends_at")),
                count == null ? null : new DisputeCount(count.getInt("flagged_by"), count.getInt("reviewed_by")));
    }

    private static IncomingDispute decodeIncoming(JsonObject body) {
        List<?> reportIds = body.get("report_ids", List.class);
        List<?> laterReportIds = body.get("later_report_ids", List.class);
        return new IncomingDispute(
                body.getString("id"),
                reportIds.stream().map(String::valueOf).toList(),
                body.has("identifier") ? Responses.decodeIdentifier(body.get("identifier", JsonObject.class)) : null,
                Instant.parse(body.getString("received_at")),
                Instant.parse(body.getString("review_ends_at")),
                body.has("decision") ? body.getEnum("decision", Decision.class) : null,
                body.get("report_count", Long.class),
                body.get("suspended_count", Long.class),
                laterReportIds.stream().map(String::valueOf).toList());
    }
}
