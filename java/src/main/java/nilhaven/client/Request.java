package nilhaven.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/**
 * A request that can be sent any number of times.
 *
 * @param body JSON, or null
 * @param decoder decodes the body of a 2xx response
 * @param queryId the ID of a query, or null
 */
record Request<T>(
        String method,
        String path,
        Map<String, String> headers,
        String body,
        Function<JsonObject, T> decoder,
        UUID queryId) {
    static final String QUERY_PATH = "/v1/verdicts";
    static final String DETAILS_PATH = "/v1/flag-details";
    /** Only the status of its response is read. */
    static final Request<JsonObject> PROBE = of("GET", "/readyz", null, Function.identity());

    static <T> Request<T> of(String method, String path, JsonObject body, Function<JsonObject, T> decoder) {
        return new Request<>(method, path, Map.of(), body == null ? null : JsonWriter.formatValue(body), decoder, null);
    }

    /** Returns this request with {@code reason} for the audit log. Queries and a null reason change nothing. */
    Request<T> withReason(String reason) {
        if (reason == null || isQuery()) {
            return this;
        }
        String value = URLEncoder.encode(reason, StandardCharsets.UTF_8).replace("+", "%20");
        return new Request<>(method, path, Map.of("Nilhaven-Reason", value), body, decoder, queryId);
    }

    boolean isQuery() {
        return path.equals(QUERY_PATH);
    }
}
