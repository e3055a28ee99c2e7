package nilhaven.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;

/** An immutable query about 1 to 8 identifiers. Without an ID, each call creates one for all of its attempts. */
public final class Query {
    /** Any other value could fail the query. The node checks the format. */
    private static final Pattern SENDABLE_TRACEPARENT = Pattern.compile("[!-~]{1,512}");

    private final JsonObject body;
    private final Map<String, String> headers;

    private Query(JsonObject body, Map<String, String> headers) {
        this.body = body;
        this.headers = headers;
    }

    public static Query of(Identifier... identifiers) {
        return of(List.of(identifiers));
    }

    public static Query of(List<Identifier> identifiers) {
        List<JsonObject> encoded = identifiers.stream().map(Requests::encodeIdentifier).toList();
        return new Query(JsonObject.EMPTY.with("identifiers", encoded), Map.of());
    }

    /** Sets an ID from {@link QueryIds#createQueryId}. Every call with that ID has the same final answer. */
    public Query withQueryId(UUID queryId) {
        return withField("query_id", Objects.requireNonNull(queryId, "queryId").toString());
    }

    /** Has the node derive the query ID from a payment's reference and time, which a retry must both repeat. */
    public Query withPaymentId(String paymentId, Instant createdAt) {
        return withField("payment_id", Objects.requireNonNull(paymentId, "paymentId"))
                .withField("created_at", Objects.requireNonNull(createdAt, "createdAt"));
    }

    /** Makes each node give up earlier. The time limit of the whole call is {@link RetryPolicy#timeout}. */
    public Query withDeadline(Duration deadline) {
        return withField("deadline_ms", deadline.toMillis());
    }

    /** Sets whether an invalid identifier becomes a {@link SkippedIdentifier}, unless none is valid. */
    public Query withSkipInvalid(boolean skipInvalid) {
        return withField("skip_invalid", skipInvalid);
    }

    /** Sets whether a provisional {@link Refusal} replaces a verdict that omits a member. */
    public Query withRequireComplete(boolean requireComplete) {
        return withField("require_complete", requireComplete);
    }

    /** Sets whether the query has the background quota, and is shed before live ones. */
    public Query withBackgroundPriority(boolean isBackground) {
        return withField("priority", isBackground ? "background" : "live");
    }

    /** Sets the W3C header of that name. A null or malformed value is ignored. */
    public Query withTraceparent(String traceparent) {
        boolean isSendable = traceparent != null && SENDABLE_TRACEPARENT.matcher(traceparent).matches();
        return new Query(body, isSendable ? Map.of("traceparent", traceparent) : Map.of());
    }

    /** Returns this query with a new query ID, unless it has an ID. */
    Query assignId() {
        return body.has("query_id") || body.has("payment_id") ? this : withQueryId(QueryIds.createQueryId());
    }

    JsonObject getBody() {
        return body;
    }

    Map<String, String> getHeaders() {
        return headers;
    }

    private Query withField(String name, Object value) {
        return new Query(body.with(name, value), headers);
    }
}
