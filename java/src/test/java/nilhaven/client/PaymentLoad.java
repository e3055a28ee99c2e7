package nilhaven.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sends payments at a fixed rate for scripts/measure_client_failover.py. Arguments: STRATEGY TOKEN URL... */
public final class PaymentLoad {
    private static final long INTERVAL = Durations.SECOND / 200;
    private static final long DEADLINE = 200 * Durations.MILLISECOND;
    private static final int WARM_UP_COUNT = 600;
    private static final int PAYMENT_COUNT = 3000;

    private PaymentLoad() {
    }

    public static void main(String[] arguments) {
        List<String> urls = List.of(arguments).subList(2, arguments.length);
        Function<Query, CompletableFuture<QueryResponse>> sendQuery = switch (arguments[0]) {
            case "client" -> NilhavenClient.builder(urls, arguments[1]).build()::queryAsync;
            case "retry" -> createRetryingSender(urls, arguments[1]);
            default -> throw new IllegalArgumentException("STRATEGY must be client or retry");
        };
        sendPayments(sendQuery, WARM_UP_COUNT);
        System.out.println("started");
        System.out.println(sendPayments(sendQuery, PAYMENT_COUNT));
    }

    /** The baseline: rotates over the nodes, and tries the next one after an error or 200 ms. */
    private static Function<Query, CompletableFuture<QueryResponse>> createRetryingSender(
            List<String> urls, String token) {
        Executor workers = ThreadEventLoop.createWorkerPool();
        List<HttpTransport> nodes = urls.stream()
                .map(url -> new HttpTransport(url, token, null, workers, System::nanoTime))
                .toList();
        AtomicInteger counter = new AtomicInteger();
        return query -> {
            Request<QueryResponse> request = Requests.forQuery(query);
            int index = counter.getAndIncrement();
            return sendAttempt(nodes.get(index % nodes.size()), request)
                    .exceptionallyCompose(error -> sendAttempt(nodes.get((index + 1) % nodes.size()), request));
        };
    }

    private static CompletableFuture<QueryResponse> sendAttempt(Transport node, Request<QueryResponse> request) {
        return node.sendRequest(request)
                .orTimeout(DEADLINE, TimeUnit.NANOSECONDS)
                .thenApply(response -> request.decoder().apply(JsonParser.parseDocument(response.body())));
    }

    /** Counts the payments by outcome. Latency runs from the scheduled time, and every tenth payee is flagged. */
    private static Map<String, Long> sendPayments(Function<Query, CompletableFuture<QueryResponse>> send, int count) {
        List<CompletableFuture<String>> outcomes = new ArrayList<>();
        long start = System.nanoTime();
        for (int index = 0; index < count; index++) {
            long scheduledAt = start + index * INTERVAL;
            while (System.nanoTime() - scheduledAt < 0) {
                LockSupport.parkNanos(scheduledAt - System.nanoTime());
            }
            boolean isFlagged = index % 10 == 0;
            String payee = (isFlagged ? "mule" : UUID.randomUUID()) + "@example.org";
            outcomes.add(send.apply(Query.of(new Identifier(IdentifierType.EMAIL, payee)))
                    .handle((response, error) -> classifyOutcome(response, isFlagged, scheduledAt)));
        }
        return outcomes.stream().collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting()));
    }

    private static String classifyOutcome(QueryResponse response, boolean isFlagged, long scheduledAt) {
        if (!(response instanceof VerdictResponse verdict)) {
            return response == null ? "failed" : "refused";
        }
        if ((verdict.verdict() != Verdict.CLEAR) != isFlagged) {
            return verdict.isComplete() ? "wrong" : "missed_flag_in_incomplete_verdict";
        }
        return System.nanoTime() - scheduledAt <= DEADLINE ? "on_time" : "late";
    }
}
