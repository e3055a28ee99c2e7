package nilhaven.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** An {@link EventLoop} that advances its time instead of waiting. */
final class VirtualEventLoop implements EventLoop {
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::time).thenComparingLong(Timer::sequence));
    private long now;
    private long nextSequence;

    private record Timer(long time, long sequence, Runnable task, Future<?> handle) {
    }

    @Override
    public long getTime() {
        return now;
    }

    @Override
    public Future<?> scheduleAt(long time, Runnable task) {
        Timer timer = new Timer(Math.max(time, now), nextSequence++, task, new CompletableFuture<>());
        timers.add(timer);
        return timer.handle;
    }

    void runFor(long millis) {
        long end = now + millis * Durations.MILLISECOND;
        while (!timers.isEmpty() && timers.peek().time <= end) {
            Timer timer = timers.remove();
            now = timer.time;
            if (!timer.handle.isCancelled()) {
                timer.task.run();
            }
        }
        now = end;
    }

    boolean isIdle() {
        return timers.stream().allMatch(timer -> timer.handle.isCancelled());
    }
}
