package nilhaven.client;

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
    /** Only the status of its response is read. */
    static final Request<JsonObject> PROBE = of("GET", "/readyz", null, Function.identity());

    static <T> Request<T> of(String method, String path, JsonObject body, Function<JsonObject, T> decoder) {
        return new Request<>(method, path, Map.of(), body == null ? null : JsonWriter.formatValue(body), decoder, null);
    }

    boolean isQuery() {
        return path.equals(QUERY_PATH);
    }
}
