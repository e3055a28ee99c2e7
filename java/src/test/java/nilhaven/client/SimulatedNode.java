package nilhaven.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node in virtual time. */
final class SimulatedNode implements Transport {
    static final String VERDICT = """
            {"status": "verdict", "query_id": "01943f2e-7c00-7abc-8def-0123456789ab", "verdict": "clear",
             "responders": 2, "min_responders": 2, "members_counted": 2, "member_count": 2, "complete": true,
             "identifiers": [{"verdict": "clear", "score_sum": 0, "flagged_by": 0}]}""";
    static final String PROVISIONAL_REFUSAL = """
            {"status": "not_enough_members", "query_id": "01943f2e-7c00-7abc-8def-0123456789ab",
             "final": false, "cause": "%s", "min_responders": 2}""";

    final List<CompletableFuture<Response>> queries = new ArrayList<>();
    String answer = VERDICT;
    long queryMillis = 125;
    boolean isPaused;
    int resetCount;
    private final EventLoop loop;

    SimulatedNode(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public CompletableFuture<Response> sendRequest(Request<?> request) {
        CompletableFuture<Response> future = new CompletableFuture<>();
        if (request.isQuery()) {
            queries.add(future);
        }
        if (!isPaused) {
            Response response = new Response("node", 200, 0, answer);
            long latency = (request.isQuery() ? queryMillis : 1) * Durations.MILLISECOND;
            loop.scheduleAt(loop.getTime() + latency, () -> future.complete(response));
        }
        return future;
    }

    @Override
    public void resetConnections() {
        resetCount++;
    }
}
