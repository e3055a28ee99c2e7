package nilhaven.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The timing of the attempts of one call.
 *
 * @param timeout the time limit of the whole call
 * @param hedgeDelay the time without a response after which another node also gets the request
 */
public record RetryPolicy(Duration timeout, Duration hedgeDelay) {
    /** A running node answers within 200 ms, so healthy queries are never hedged. */
    public static final RetryPolicy FOR_QUERIES = new RetryPolicy(Duration.ofSeconds(1), Duration.ofMillis(220));
    /** An acknowledgement takes up to 1.5 s, and the timeout allows for a leader election. */
    public static final RetryPolicy FOR_REPORTS = new RetryPolicy(Duration.ofSeconds(15), Duration.ofSeconds(2));
    /** A node awaits the members' flag details for 8 s, and each attempt spends one of the day's inquiries. */
    private static final Duration MIN_INQUIRY_HEDGE_DELAY = Duration.ofSeconds(9);

    public RetryPolicy {
        Durations.requirePositive(timeout, "timeout");
        Durations.requirePositive(hedgeDelay, "hedgeDelay");
    }

    public RetryPolicy withTimeout(Duration timeout) {
        return new RetryPolicy(timeout, hedgeDelay);
    }

    RetryPolicy adaptToInquiry() {
        return new RetryPolicy(timeout, Collections.max(List.of(hedgeDelay, MIN_INQUIRY_HEDGE_DELAY)));
    }
}
