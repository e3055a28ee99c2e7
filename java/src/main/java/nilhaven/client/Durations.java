package nilhaven.client;

import java.time.Duration;
import java.util.Objects;

/** The failover code keeps times and durations in nanoseconds. */
final class Durations {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1000 * MILLISECOND;
    private static final Duration MAX_DURATION = Duration.ofDays(365);

    private Durations() {
    }

    /** Limits {@code duration} to a year, so that adding it to a time cannot overflow. */
    static long toBoundedNanos(Duration duration) {
        return (duration.compareTo(MAX_DURATION) < 0 ? duration : MAX_DURATION).toNanos();
    }

    static Duration requirePositive(Duration duration, String name) {
        if (Objects.requireNonNull(duration, name).isNegative() || duration.isZero()) {
            throw new IllegalArgumentException(name + " must be positive, but is " + duration);
        }
        return duration;
    }
}
