package nilhaven.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The attempts of one call, until a result is final or the timeout passes. At most one attempt per node is in flight,
 * except for one repeat after every node has been tried.
 *
 * <p>A provisional refusal that is not retried waits for the attempts in flight, until their nodes are silent or the
 * query's deadline is due.
 */
final class Call<T> {
    private static final long INITIAL_BACKOFF = 25 * Durations.MILLISECOND;
    private static final long MAX_BACKOFF = Durations.SECOND;
    /** A denied hedge is tried again after this time at most, by when a probe has shown a silent node. */
    private static final long MAX_DENIAL_DELAY = 500 * Durations.MILLISECOND;
    /** A running node answers a query within this time. */
    private static final long QUERY_DEADLINE = 200 * Durations.MILLISECOND;
    /** The latest time in a call until which a refusal waits. The margin is for the timer's resolution. */
    private static final long MAX_REFUSAL_DELAY = QUERY_DEADLINE - 2 * Durations.MILLISECOND;

    private final NodePool pool;
    private final EventLoop loop;
    private final Request<T> request;
    private final RetryPolicy policy;
    private final long deadline;
    private final long refusalDeadline;
    private final CompletableFuture<T> completion = new CompletableFuture<>();
    /** The nodes that may get an attempt, in the order in which they are tried. */
    private final List<IdleNode> idleNodes = new ArrayList<>();
    private final List<Attempt> attempts = new ArrayList<>();
    /** The nodes whose latest result is {@link Disposition#MISROUTED}. */
    private final Set<MonitoredNode> misroutedNodes = new HashSet<>();
    private int provisionalRetries;
    private int failureCount;
    private AttemptResult<T> bestResult;
    private Future<?> timer;
    /** The node of the newest attempt, while that is in flight. Another attempt is then a hedge. */
    private MonitoredNode awaitedNode;
    private long hedgeAt;
    /** Whether {@code hedgeAt} was advanced because the awaited node failed a probe. */
    private boolean isEarlyHedge;
    /** Whether that can still happen; once for each attempt. */
    private boolean mayHedgeEarly;
    /** Whether a node may still get a second attempt beside one in flight, whose connection may be dead. */
    private boolean mayRepeat = true;
    private boolean mayStartAttempts = true;

    private record IdleNode(MonitoredNode node, long notBefore, boolean isRepeat) {
    }

    private record Attempt(MonitoredNode node, long startedAt, Future<?> response, Runnable silenceListener) {
    }

    Call(NodePool pool, Request<T> request, RetryPolicy policy, int provisionalRetries) {
        this.pool = pool;
        this.request = request;
        this.policy = policy;
        this.provisionalRetries = provisionalRetries;
        loop = pool.loop;
        long now = loop.getTime();
        deadline = now + Durations.toBoundedNanos(policy.timeout());
        refusalDeadline = Math.min(deadline, now + MAX_REFUSAL_DELAY);
    }

    /** May be called on any thread. The result completes on the event loop, and cancelling it aborts the attempts. */
    CompletableFuture<T> start() {
        loop.execute(() -> handleEvent(() -> {
            pool.budget.recordCall(loop.getTime());
            pool.orderNodes().forEach(node -> idleNodes.add(new IdleNode(node, 0, false)));
        }));
        completion.whenCompleteAsync((value, error) -> cancelAttempts(), loop);
        return completion;
    }

    /** Applies {@code event}, and takes the next step. The loop would discard an exception, and the caller hang. */
    private void handleEvent(Runnable event) {
        if (completion.isDone()) {
            return;
        }
        try {
            cancelTimer();
            event.run();
            advanceCall(loop.getTime());
        } catch (RuntimeException | Error error) {
            completion.completeExceptionally(error);
        }
    }

    private void handleWakeUp() {
        handleEvent(() -> { });
    }

    private void advanceCall(long now) {
        if (mayStartAttempts && now < deadline) {
            startDueAttempt(now);
            long wakeAt = Math.min(getNextStart(now), deadline);
            if (!attempts.isEmpty() || wakeAt < deadline) {
                timer = loop.scheduleAt(wakeAt, this::handleWakeUp);
                return;
            }
        }
        if (mayStartAttempts && awaitedNode != null) {
            awaitedNode.transport.resetConnections();
        }
        boolean isRefused = bestResult != null && bestResult.disposition().isRefusal();
        if (isRefused && now < refusalDeadline && attempts.stream().anyMatch(attempt -> !attempt.node.isSilent())) {
            timer = loop.scheduleAt(refusalDeadline, this::handleWakeUp);
        } else {
            completeCall();
        }
    }

    private long getNextStart(long now) {
        if (isEarlyHedgeDue()) {
            return now;
        }
        return Math.max(hedgeAt, idleNodes.stream().mapToLong(IdleNode::notBefore).min().orElse(Long.MAX_VALUE));
    }

    private boolean isEarlyHedgeDue() {
        return mayHedgeEarly && awaitedNode != null && awaitedNode.isSilent();
    }

    private boolean isWatched() {
        return request.isQuery() && pool.getNodeCount() > 1;
    }

    private void startDueAttempt(long now) {
        if (isEarlyHedgeDue()) {
            isEarlyHedge = true;
            mayHedgeEarly = false;
            hedgeAt = now;
        }
        IdleNode target = idleNodes.stream()
                .filter(idle -> idle.notBefore <= now)
                .min(Comparator.comparing(idle -> idle.node.getHealth()))
                .orElse(null);
        if (now < hedgeAt || target == null) {
            return;
        }
        hedgeAt = now + Durations.toBoundedNanos(policy.hedgeDelay());
        if (awaitedNode != null && !admitHedge(target.node.getHealth(), now)) {
            hedgeAt = Math.min(Math.max(hedgeAt, now + INITIAL_BACKOFF), now + MAX_DENIAL_DELAY);
            return;
        }
        idleNodes.removeIf(idle -> idle == target);
        if (target.isRepeat) {
            mayRepeat = false;
            target.node.transport.resetConnections();
        } else if (mayRepeat && idleNodes.isEmpty()) {
            idleNodes.add(new IdleNode(target.node, hedgeAt, true));
        }
        mayHedgeEarly = isWatched();
        awaitedNode = target.node;
        sendAttempt(target.node, now);
    }

    private boolean admitHedge(Health targetHealth, long now) {
        if (isEarlyHedge) {
            isEarlyHedge = false;
            if (targetHealth == Health.SILENT) {
                return false;
            }
        } else {
            awaitedNode.transport.resetConnections();
            // A node that is still silent after the whole hedge delay is not working on the first attempt.
            if (awaitedNode.isSilent() && targetHealth == Health.HEALTHY) {
                return true;
            }
        }
        awaitedNode.recordOverdueAttempt();
        return pool.budget.tryAcquireAttempt(now);
    }

    private void sendAttempt(MonitoredNode node, long now) {
        CompletableFuture<Response> response = node.transport.sendRequest(request);
        Attempt attempt = new Attempt(node, now, response, this::handleWakeUp);
        attempts.add(attempt);
        if (isWatched()) {
            node.addSilenceListener(attempt.silenceListener);
        }
        // Decoding runs on the transport's thread, so that a large page does not delay the timers of queries.
        response.thenApply(received -> AttemptResult.fromResponse(received, request.decoder()))
                .exceptionally(wrapper -> AttemptResult.fromError(wrapper.getCause()))
                .thenAcceptAsync(result -> handleEvent(() -> recordResult(attempt, result)), loop);
    }

    private void recordResult(Attempt attempt, AttemptResult<T> result) {
        long now = loop.getTime();
        Disposition disposition = result.disposition();
        if (bestResult == null || disposition.rank >= bestResult.disposition().rank) {
            bestResult = result;
        }
        attempts.removeIf(other -> other == attempt);
        attempt.node.removeSilenceListener(attempt.silenceListener);
        boolean isMiss = disposition == Disposition.PROVISIONAL
                || disposition == Disposition.MISROUTED
                || now - attempt.startedAt > QUERY_DEADLINE;
        attempt.node.recordResult(disposition, request.isQuery() && isMiss);
        if (disposition == Disposition.MISROUTED) {
            misroutedNodes.add(attempt.node);
        } else {
            misroutedNodes.remove(attempt.node);
        }
        mayStartAttempts = mayStartAttempts && admitRetry(disposition, now);
        if (mayStartAttempts) {
            scheduleRetry(attempt.node, result.retryAfterNanos(), now);
        }
    }

    private boolean admitRetry(Disposition disposition, long now) {
        if (disposition.isRefusal()) {
            return provisionalRetries-- > 0 && pool.budget.tryAcquireAttempt(now);
        }
        return disposition != Disposition.FINAL && !isEveryNodeMisrouted();
    }

    private boolean isEveryNodeMisrouted() {
        return misroutedNodes.size() == pool.getNodeCount();
    }

    private void scheduleRetry(MonitoredNode node, long retryAfter, long now) {
        int round = failureCount++ / pool.getNodeCount();
        double backoff = Math.min(MAX_BACKOFF, INITIAL_BACKOFF * Math.pow(2, round));
        long notBefore = now + retryAfter + (long) (backoff * ThreadLocalRandom.current().nextDouble(0.5, 1));
        idleNodes.removeIf(idle -> idle.node == node);
        idleNodes.add(new IdleNode(node, notBefore, false));
        if (awaitedNode == node) {
            awaitedNode = null;
            hedgeAt = now;
            isEarlyHedge = false;
        }
    }

    private void completeCall() {
        Throwable error = bestResult == null ? null : bestResult.error();
        if (bestResult != null && error == null) {
            completion.complete(bestResult.value());
        } else if (error != null && (bestResult.disposition() == Disposition.FINAL || isEveryNodeMisrouted())) {
            completion.completeExceptionally(error);
        } else {
            long timeoutMillis = Durations.toBoundedNanos(policy.timeout()) / Durations.MILLISECOND;
            String cause = error == null ? "no node answered" : error.getMessage();
            String message = "no attempt succeeded within " + timeoutMillis + " ms: " + cause;
            completion.completeExceptionally(new UnavailableException(message, error, request.queryId()));
        }
    }

    private void cancelAttempts() {
        cancelTimer();
        for (Attempt attempt : attempts) {
            attempt.node.removeSilenceListener(attempt.silenceListener);
            attempt.response.cancel(true);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
