package nilhaven.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/** Runs tasks one at a time. All failover state belongs to one loop, and so needs no lock. */
interface EventLoop extends Executor {
    /** Returns the nanoseconds since the loop's creation. */
    long getTime();

    /** Runs {@code task} once {@link #getTime} has reached {@code time}, unless the result is cancelled. */
    Future<?> scheduleAt(long time, Runnable task);

    @Override
    default void execute(Runnable task) {
        scheduleAt(getTime(), task);
    }
}
