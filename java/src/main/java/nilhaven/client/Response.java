package nilhaven.client;

/**
 * A complete HTTP response from {@code url}, which need not be a node's own.
 *
 * @param retryAfterNanos the {@code Retry-After} header, or 0
 */
record Response(String url, int status, long retryAfterNanos, String body) {
    boolean hasTransientStatus() {
        return status == 408 || status == 429 || status >= 500;
    }
}
