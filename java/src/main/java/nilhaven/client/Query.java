package nilhaven.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** An immutable query about 1 to 8 identifiers. Without an ID, each call creates one for all of its attempts. */
public final class Query {
    private final JsonObject body;

    private Query(JsonObject body) {
        this.body = body;
    }

    public static Query of(Identifier... identifiers) {
        return of(List.of(identifiers));
    }

    public static Query of(List<Identifier> identifiers) {
        List<JsonObject> encoded = identifiers.stream().map(Requests::encodeIdentifier).toList();
        return new Query(JsonObject.EMPTY.with("identifiers", encoded));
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

    /** Returns this query with a new query ID, unless it has an ID. */
    Query assignId() {
        return body.has("query_id") || body.has("payment_id") ? this : withQueryId(QueryIds.createQueryId());
    }

    JsonObject getBody() {
        return body;
    }

    private Query withField(String name, Object value) {
        return new Query(body.with(name, value));
    }
}
