package nilhaven.client;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertNotEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;

/** Threads, futures and the life cycle, against a server that answers once it is released. */
public final class NilhavenClientTest {
    private static final Identifier DEVICE = new Identifier(IdentifierType.DEVICE, "d-17");
    private static final Query QUERY = Query.of(DEVICE);
    private static final Duration NEVER = Duration.ofSeconds(Long.MAX_VALUE);
    private static final long TIMEOUT_MS = 60_000;

    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private HttpServer server;
    private NilhavenClient client;

    @Before
    public void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.setExecutor(threads);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            release.join();
            String body = exchange.getRequestMethod().equals("GET") ? "ready\n" : SimulatedNode.VERDICT;
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        client = NilhavenClient.builder(List.of("http://127.0.0.1:" + server.getAddress().getPort()), "token\n")
                .queryPolicy(new RetryPolicy(NEVER, NEVER))
                .build();
    }

    @After
    public void stopServer() {
        release.complete(null);
        server.stop(0);
        threads.shutdownNow();
    }

    @Test(timeout = TIMEOUT_MS)
    public void connectionsAreReplacedHoweverManyClientsAwaitCollection() {
        List<Integer> clientPorts = Collections.synchronizedList(new ArrayList<>());
        server.createContext("/readyz", exchange -> {
            clientPorts.add(exchange.getRemoteAddress().getPort());
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        AtomicLong time = new AtomicLong();
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        HttpTransport transport = new HttpTransport(url, "token", null, threads, time::get);
        for (int round = 0; round < 40; round++) {
            transport.sendRequest(Request.PROBE).join();
            time.addAndGet(60 * Durations.SECOND);
            transport.resetConnections();
        }
        for (int round = 1; round < 40; round++) {
            assertNotEquals("round " + round, clientPorts.get(round - 1), clientPorts.get(round));
        }
    }

    /** Answers every retraction, and returns the values of their header {@code name}. */
    private List<String> recordHeaders(String name) {
        List<String> values = Collections.synchronizedList(new ArrayList<>());
        server.createContext("/v1/reports/", exchange -> {
            values.add(exchange.getRequestHeaders().getFirst(name));
            byte[] body = "{\"report_id\": \"case-1\", \"outcome\": \"retracted\"}".getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        return values;
    }

    @Test(timeout = TIMEOUT_MS)
    public void laterRequestsHaveTheReplacedToken() {
        List<String> authorizations = recordHeaders("Authorization");
        client.retractReport("case-1");
        client.setToken("renewed\n");
        assertThrows(IllegalArgumentException.class, () -> client.setToken(" "));
        client.retractReport("case-1");
        assertEquals(List.of("Bearer token", "Bearer renewed"), authorizations.stream().distinct().toList());
    }

    @Test(timeout = TIMEOUT_MS)
    public void onlyTheViewSendsItsReason() {
        List<String> reasons = recordHeaders("Nilhaven-Reason");
        client.withReason("Pr\u00fcfung 1+1").retractReport("case-1");
        client.retractReport("case-1");
        assertEquals(Arrays.asList("Pr%C3%BCfung%201%2B1", null), reasons.stream().distinct().toList());
    }

    @Test(timeout = TIMEOUT_MS)
    public void threadsShareOneClient() {
        release.complete(null);
        Supplier<Long> countVerdicts = () ->
                Stream.generate(() -> client.query(QUERY)).limit(20).filter(VerdictResponse.class::isInstance).count();
        List<CompletableFuture<Long>> counts =
                Stream.generate(() -> CompletableFuture.supplyAsync(countVerdicts, threads)).limit(16).toList();
        assertEquals(320, counts.stream().mapToLong(CompletableFuture::join).sum());
    }

    @Test(timeout = TIMEOUT_MS)
    public void callbackMayBlockOnAnotherCallAndCloseTheClient() {
        CompletableFuture<QueryResponse> nested = client.queryAsync(QUERY).thenApply(first -> {
            QueryResponse second = client.query(QUERY);
            client.close();
            return second;
        });
        release.complete(null);
        assertTrue(nested.join() instanceof VerdictResponse);
    }

    @Test(timeout = TIMEOUT_MS)
    public void queryNeedsNoThreadOfTheCommonPool() {
        release.complete(null);
        Object lock = new Object();
        synchronized (lock) {
            for (int index = 0; index < 2 * ForkJoinPool.getCommonPoolParallelism(); index++) {
                ForkJoinPool.commonPool().execute(() -> {
                    synchronized (lock) {
                        lock.notifyAll();
                    }
                });
            }
            assertTrue(client.query(QUERY) instanceof VerdictResponse);
        }
    }

    @Test(timeout = TIMEOUT_MS)
    public void interruptEndsTheCallAndStaysSet() {
        Thread.currentThread().interrupt();
        assertThrows(UnavailableException.class, () -> client.query(QUERY));
        assertTrue(Thread.interrupted());
        client.close();
    }

    @Test(timeout = TIMEOUT_MS)
    public void closeWaitsForCallsInProgressAndRejectsLaterOnes() {
        CompletableFuture<QueryResponse> call = client.queryAsync(QUERY);
        release.completeAsync(() -> null, threads);
        client.close();
        assertTrue(call.join() instanceof VerdictResponse);
        assertThrows(IllegalStateException.class, () -> client.query(QUERY));
    }

    @Test(timeout = TIMEOUT_MS)
    public void cancelledCallDoesNotDelayClose() {
        assertTrue(client.queryAsync(QUERY).cancel(true));
        client.close();
    }

    @Test(timeout = TIMEOUT_MS)
    public void futureFailsWithTheExceptionOfTheBlockingCall() {
        release.complete(null);
        Throwable error = client.getReportAsync("case-1").handle((report, failure) -> failure).join();
        assertEquals(UnexpectedResponseException.class, error.getClass());
    }

    @Test(timeout = TIMEOUT_MS)
    public void warmUpCountsTheReadyNodes() {
        assertEquals(0, client.warmUp(Duration.ofMillis(10)));
        release.complete(null);
        assertEquals(1, client.warmUp(NEVER));
    }

    @Test
    public void unpairedSurrogateCannotAddressAnotherReport() {
        assertThrows(IllegalArgumentException.class, () -> client.retractReport("case" + Character.MIN_SURROGATE));
    }

    @Test
    public void textFormsOmitIdentifierValues() {
        Report report = new Report("case-1", List.of(DEVICE), Category.OTHER, Instant.EPOCH);
        assertFalse(List.of(DEVICE, QUERY, new SavedReport(report, ReportState.LIVE, 1)).toString().contains("d-17"));
    }
}
