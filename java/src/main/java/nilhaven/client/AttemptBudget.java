package nilhaven.client;

/** Limits the extra attempts that could add to an overload. */
final class AttemptBudget {
    private static final long WINDOW = Durations.SECOND;
    /** Extra attempts per window that are allowed at any call rate. */
    private static final int MIN_ATTEMPTS = 10;
    /** When one of 2 nodes pauses, it holds the calls of up to 200 ms: a tenth of a window's calls. */
    private static final int CALLS_PER_ATTEMPT = 10;

    private long windowStart;
    private int previousCallCount;
    private int callCount;
    private int attemptCount;

    void recordCall(long now) {
        advanceWindow(now);
        callCount++;
    }

    /** Counts one extra attempt and returns true, unless the window's limit is reached. */
    boolean tryAcquireAttempt(long now) {
        advanceWindow(now);
        if (attemptCount >= MIN_ATTEMPTS + Math.max(callCount, previousCallCount) / CALLS_PER_ATTEMPT) {
            return false;
        }
        attemptCount++;
        return true;
    }

    private void advanceWindow(long now) {
        if (now >= windowStart + WINDOW) {
            windowStart = now;
            previousCallCount = callCount;
            callCount = 0;
            attemptCount = 0;
        }
    }
}
