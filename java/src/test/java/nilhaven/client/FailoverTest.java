package nilhaven.client;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.Test;

/** The timing of hedges, and the limits on extra load, in virtual time. */
public final class FailoverTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final List<SimulatedNode> nodes = Stream.generate(() -> new SimulatedNode(loop)).limit(3).toList();
    private final List<Long> verdictMillis = new ArrayList<>();
    private NodePool pool = new NodePool(nodes, loop, ClientBuilder.DEFAULT_PROBE_DELAY, 0);

    @Test
    public void healthyNodesShareTheCallsWithoutHedges() {
        sendQueries(300);
        assertEquals(List.of(100, 100, 100), countAttempts());
        assertEquals(Collections.nCopies(300, 125L), verdictMillis);
    }

    @Test
    public void everyQueryMeetsTheDeadlineWhileNodesPauseInTurn() {
        for (SimulatedNode node : nodes) {
            node.isPaused = true;
            sendQueries(400);
            node.isPaused = false;
        }
        assertEquals(1200, verdictMillis.stream().filter(millis -> millis < 200).count());
    }

    @Test
    public void twoPausedNodesAreSkippedAndTheirAttemptsCancelled() {
        nodes.subList(0, 2).forEach(node -> node.isPaused = true);
        sendQueries(1);
        assertEquals(List.of(40L + 40 + 125), verdictMillis);
        assertTrue(nodes.get(0).queries.get(0).isCancelled());
        loop.runFor(5000);
        assertTrue("an idle client sends no probes", loop.isIdle());
    }

    @Test
    public void recoveredNodeReturnsToTheRotation() {
        nodes.get(0).isPaused = true;
        sendQueries(200);
        assertEquals(3, nodes.get(0).queries.size());
        nodes.get(0).isPaused = false;
        sendQueries(400);
        nodes.forEach(node -> node.queries.clear());
        sendQueries(300);
        assertEquals(List.of(100, 100, 100), countAttempts());
    }

    @Test
    public void lateNodeIsAnOutlier() {
        nodes.get(0).queryMillis = 210;
        sendQueries(100);
        nodes.forEach(node -> node.queries.clear());
        sendQueries(100);
        assertEquals(List.of(0, 50, 50), countAttempts());
    }

    @Test
    public void majorityOfTheNodesStaysInRotation() {
        pool = new NodePool(nodes.subList(0, 2), loop, ClientBuilder.DEFAULT_PROBE_DELAY, 0);
        nodes.get(0).queryMillis = 210;
        sendQueries(200);
        assertEquals(List.of(100, 100, 0), countAttempts());
    }

    @Test
    public void slowNodesGetAtMostATenthMoreLoad() {
        nodes.forEach(node -> node.queryMillis = 900);
        sendQueries(1000);
        assertEquals(1000, verdictMillis.size());
        assertAttemptsWithinBudget();
    }

    @Test
    public void overloadedNodesGetAtMostATenthMoreLoad() {
        nodes.forEach(node -> node.answer = SimulatedNode.PROVISIONAL_REFUSAL.formatted("overloaded"));
        sendQueries(1000);
        assertAttemptsWithinBudget();
    }

    @Test
    public void refusalWaitsForAVerdictInFlight() {
        nodes.get(1).answer = SimulatedNode.PROVISIONAL_REFUSAL.formatted("quorum_unreachable");
        nodes.get(1).queryMillis = 1;
        RetryPolicy policy = new RetryPolicy(Duration.ofSeconds(1), Duration.ofMillis(100));
        CompletableFuture<QueryResponse> call = new Call<>(pool, Requests.forQuery(Query.of()), policy, 0).start();
        loop.runFor(125);
        assertTrue(call.getNow(null) instanceof VerdictResponse);
        assertEquals(List.of(1, 1, 0), countAttempts());
    }

    @Test
    public void singleNodeGetsOneRepeatOnANewConnection() {
        pool = new NodePool(nodes.subList(0, 1), loop, ClientBuilder.DEFAULT_PROBE_DELAY, 0);
        nodes.get(0).isPaused = true;
        startQuery();
        loop.runFor(999);
        assertEquals(2, nodes.get(0).queries.size());
        assertTrue(nodes.get(0).resetCount > 0);
    }

    @Test
    public void callEndsAtItsTimeoutAndNamesItsQueryId() {
        nodes.forEach(node -> node.isPaused = true);
        CompletableFuture<QueryResponse> call = startQuery();
        loop.runFor(999);
        assertFalse(call.isDone());
        loop.runFor(1);
        Throwable error = assertThrows(CompletionException.class, () -> call.getNow(null)).getCause();
        assertEquals(7, ((UnavailableException) error).getQueryId().orElseThrow().version());
    }

    @Test
    public void cancelledCallAbortsItsAttemptAndStartsNoOther() {
        nodes.get(0).isPaused = true;
        CompletableFuture<QueryResponse> call = startQuery();
        loop.runFor(1);
        call.cancel(true);
        loop.runFor(2000);
        assertEquals(List.of(1, 0, 0), countAttempts());
        assertTrue(nodes.get(0).queries.get(0).isCancelled());
    }

    /** 1,000 calls span 6 windows, each with 10 attempts and a tenth of 200 calls. */
    private void assertAttemptsWithinBudget() {
        int extraCount = countAttempts().stream().mapToInt(Integer::intValue).sum() - 1000;
        assertTrue(extraCount + " extra attempts", extraCount > 0 && extraCount <= 6 * 30);
    }

    private CompletableFuture<QueryResponse> startQuery() {
        long start = loop.getTime();
        CompletableFuture<QueryResponse> call =
                new Call<>(pool, Requests.forQuery(Query.of()), RetryPolicy.FOR_QUERIES, 1).start();
        call.thenAccept(response -> {
            if (response instanceof VerdictResponse) {
                verdictMillis.add((loop.getTime() - start) / Durations.MILLISECOND);
            }
        });
        return call;
    }

    /** Sends 200 queries a second, and waits for the last. */
    private void sendQueries(int count) {
        for (int index = 0; index < count; index++) {
            startQuery();
            loop.runFor(5);
        }
        loop.runFor(1000);
    }

    private List<Integer> countAttempts() {
        return nodes.stream().map(node -> node.queries.size()).toList();
    }
}
