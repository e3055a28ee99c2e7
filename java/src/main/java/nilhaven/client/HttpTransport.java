package nilhaven.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;

/** A {@link Transport} over the JDK's HTTP client. */
final class HttpTransport implements Transport {
    /** Limits the handshakes that a client causes at a node that is only slow. */
    private static final long MIN_RESET_INTERVAL = 5 * Durations.SECOND;
    /**
     * In JDK 17, an HTTP client keeps its thread and its idle connections until it is garbage collected, which can take
     * days. So this many retired clients lengthen the interval by {@link #MIN_RESET_INTERVAL}.
     */
    private static final int RETIRED_CLIENTS_PER_INTERVAL = 16;
    private static final Pattern DELAY_SECONDS = Pattern.compile("[0-9]{1,9}");

    private final String url;
    private final LongSupplier clock;
    private final HttpClient.Builder clientBuilder;
    private final List<WeakReference<HttpClient>> retiredClients = new ArrayList<>();
    private volatile String authorization;
    /** Null once closed. */
    private HttpClient client;
    private boolean mayHaveIdleConnections;
    private long resetAt;

    /** A null {@code sslContext} selects the JVM's default. {@code clock} gives nanoseconds. */
    HttpTransport(String url, String token, SSLContext sslContext, Executor executor, LongSupplier clock) {
        this.url = url;
        this.clock = clock;
        resetAt = clock.getAsLong() - MIN_RESET_INTERVAL;
        setToken(token);
        // Plaintext identifiers go only to the configured nodes.
        clientBuilder = HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .followRedirects(HttpClient.Redirect.NEVER)
                .version(HttpClient.Version.HTTP_1_1)
                .executor(executor);
        if (sslContext != null) {
            clientBuilder.sslContext(sslContext);
        }
        client = clientBuilder.build();
    }

    @Override
    public CompletableFuture<Response> sendRequest(Request<?> request) {
        HttpClient currentClient = getClient();
        if (currentClient == null) {
            return CompletableFuture.failedFuture(new IOException("the client is closed"));
        }
        CompletableFuture<Response> response = new CompletableFuture<>();
        // The future of sendAsync completes in the common pool, which the application may keep busy.
        CompletableFuture<?> exchange = currentClient.sendAsync(buildRequest(request), header ->
                new BodyCollector(body -> response.complete(recordResponse(header, body))));
        exchange.whenComplete((ignored, error) -> {
            if (error != null && !response.isDone()) {
                response.completeExceptionally(recordFailure(error));
            }
        });
        response.whenComplete((ignored, error) -> {
            if (response.isCancelled()) {
                exchange.cancel(true);
            }
        });
        return response;
    }

    /** A firewall or proxy that has dropped one connection has usually dropped the others. */
    @Override
    public synchronized void resetConnections() {
        retiredClients.removeIf(reference -> reference.refersTo(null));
        long interval = MIN_RESET_INTERVAL * (1 + retiredClients.size() / RETIRED_CLIENTS_PER_INTERVAL);
        if (client == null || !mayHaveIdleConnections || clock.getAsLong() - resetAt < interval) {
            return;
        }
        resetAt = clock.getAsLong();
        try {
            HttpClient replacement = clientBuilder.build();
            retiredClients.add(new WeakReference<>(client));
            client = replacement;
            mayHaveIdleConnections = false;
        } catch (UncheckedIOException error) {
            // No file descriptor is free, so the current client stays until the next reset.
        }
    }

    void setToken(String token) {
        authorization = "Bearer " + token;
    }

    synchronized void close() {
        client = null;
    }

    private synchronized HttpClient getClient() {
        return client;
    }

    private HttpRequest buildRequest(Request<?> request) {
        HttpRequest.Builder builder =
                HttpRequest.newBuilder(URI.create(url + request.path())).header("Authorization", authorization);
        request.headers().forEach(builder::header);
        if (request.body() == null) {
            return builder.method(request.method(), HttpRequest.BodyPublishers.noBody()).build();
        }
        return builder.header("Content-Type", "application/json")
                .method(request.method(), HttpRequest.BodyPublishers.ofString(request.body()))
                .build();
    }

    private synchronized Response recordResponse(HttpResponse.ResponseInfo header, String body) {
        mayHaveIdleConnections = true;
        long retryAfterSeconds = header.headers().firstValue("Retry-After")
                .filter(DELAY_SECONDS.asMatchPredicate())
                .map(Long::valueOf)
                .orElse(0L);
        return new Response(url, header.statusCode(), retryAfterSeconds * Durations.SECOND, body);
    }

    private IOException recordFailure(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        if (!(cause instanceof ConnectException || cause instanceof SSLHandshakeException)) {
            resetConnections();
        }
        return new IOException("no response from " + url + ": " + cause, cause);
    }
}
