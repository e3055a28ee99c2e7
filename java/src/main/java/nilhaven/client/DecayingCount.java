package nilhaven.client;

/** An exponentially decaying count of events at one node. */
final class DecayingCount {
    private static final double HALF_LIFE = 5 * Durations.SECOND;
    /** Decays to 1 in 12 half-lives, so a node is an outlier for at most a minute after its last miss. */
    private static final double MAX_VALUE = 4096;

    private double value;
    private long updatedAt;

    double getValue(long now) {
        return value * Math.pow(0.5, (now - updatedAt) / HALF_LIFE);
    }

    void recordEvent(long now) {
        value = Math.min(MAX_VALUE, getValue(now) + 1);
        updatedAt = now;
    }
}
