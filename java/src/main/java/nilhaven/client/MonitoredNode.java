package nilhaven.client;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The health of one node, from its responses and from readiness probes.
 *
 * <p>A query takes over half of its deadline, so its own silence shows a paused node too late for a second attempt.
 * A running node answers a probe at once, and needs none while it answers other calls.
 */
final class MonitoredNode {
    /** Time between probes of a node that is not healthy. */
    private static final long RECHECK_INTERVAL = 250 * Durations.MILLISECOND;
    /** Time after which a probe is abandoned, so that the next one uses another connection. */
    private static final long PROBE_TIMEOUT = Durations.SECOND;

    final Transport transport;
    private final EventLoop loop;
    private final long probeDelay;
    private final DecayingCount missScore = new DecayingCount();
    private final DecayingCount overloadScore = new DecayingCount();
    /** One for each attempt of a query in flight. */
    private final Set<Runnable> silenceListeners = new HashSet<>();
    private Health health = Health.HEALTHY;
    private long silentSince;
    private long recheckAt;
    /** Set by each call while the node is not healthy, so that an idle client sends no probes. */
    private boolean isRecheckRequested;
    /** Whether a probe is in flight, or a timer for one is set. */
    private boolean isProberRunning;
    private long lastRoundTrip;
    /** The minimum of the last two probes, which ignores one that spanned a pause. */
    private long roundTrip;

    MonitoredNode(Transport transport, EventLoop loop, long probeDelay) {
        this.transport = transport;
        this.loop = loop;
        this.probeDelay = probeDelay;
    }

    Health getHealth() {
        return health;
    }

    boolean isSilent() {
        return health == Health.SILENT;
    }

    double getMissScore(long now) {
        return missScore.getValue(now);
    }

    /** Returns the decaying count of misses and {@code overloaded} refusals. */
    double getLossScore(long now) {
        return missScore.getValue(now) + overloadScore.getValue(now);
    }

    /** Schedules a probe, unless the node is healthy. */
    void requestRecheck() {
        if (health != Health.HEALTHY) {
            isRecheckRequested = true;
            startProber();
        }
    }

    /** While it has a listener, the node is probed whenever it has sent nothing for the probe delay. */
    void addSilenceListener(Runnable listener) {
        if (silenceListeners.isEmpty()) {
            silentSince = loop.getTime();
        }
        silenceListeners.add(listener);
        startProber();
    }

    void removeSilenceListener(Runnable listener) {
        silenceListeners.remove(listener);
    }

    void recordResult(Disposition disposition, boolean isMiss) {
        silentSince = loop.getTime();
        if (isMiss) {
            missScore.recordEvent(silentSince);
        } else if (disposition == Disposition.OVERLOADED) {
            overloadScore.recordEvent(silentSince);
        }
        setHealth(disposition.health);
    }

    /** Records that an attempt has exceeded the hedge delay. */
    void recordOverdueAttempt() {
        if (health == Health.HEALTHY) {
            setHealth(Health.FAILING);
        }
        requestRecheck();
    }

    private void setHealth(Health newHealth) {
        if (newHealth == Health.SILENT && !isSilent() && !silenceListeners.isEmpty()) {
            missScore.recordEvent(loop.getTime());
            silenceListeners.forEach(loop::execute);
        }
        health = newHealth;
        recheckAt = loop.getTime() + RECHECK_INTERVAL;
    }

    private void startProber() {
        if (!isProberRunning) {
            isProberRunning = true;
            scheduleProbe();
        }
    }

    private void scheduleProbe() {
        long probeAt;
        if (!silenceListeners.isEmpty() && !isSilent()) {
            probeAt = silentSince + probeDelay;
        } else if (isRecheckRequested && health != Health.HEALTHY) {
            probeAt = recheckAt;
        } else {
            isProberRunning = false;
            return;
        }
        long now = loop.getTime();
        if (probeAt <= now) {
            sendProbe(now);
        } else {
            loop.scheduleAt(Math.min(probeAt, now + Math.min(probeDelay, RECHECK_INTERVAL)), this::scheduleProbe);
        }
    }

    private void sendProbe(long start) {
        isRecheckRequested = false;
        CompletableFuture<Response> probe = transport.sendRequest(Request.PROBE);
        Future<?> silenceTimer = loop.scheduleAt(start + probeDelay + 2 * roundTrip, () -> recordSilence(start));
        Future<?> timeoutTimer = loop.scheduleAt(start + PROBE_TIMEOUT, () -> {
            if (probe.cancel(true)) {
                transport.resetConnections();
            }
        });
        probe.whenCompleteAsync((response, error) -> {
            silenceTimer.cancel(false);
            timeoutTimer.cancel(false);
            if (error == null) {
                recordProbeResponse(response.status(), start);
            } else {
                recordSilence(start);
            }
            scheduleProbe();
        }, loop);
    }

    private void recordProbeResponse(int status, long start) {
        silentSince = loop.getTime();
        roundTrip = Math.min(lastRoundTrip, silentSince - start);
        lastRoundTrip = silentSince - start;
        // A proxy that does not forward the route answers with 4xx.
        setHealth(status < 500 ? Health.HEALTHY : Health.FAILING);
    }

    /** Marks the node as silent, unless it has responded to anything after {@code since}. */
    private void recordSilence(long since) {
        if (silentSince <= since) {
            setHealth(Health.SILENT);
        }
    }
}
