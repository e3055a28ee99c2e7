package nilhaven.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** An {@link EventLoop} in real time. Its daemon thread ends when it is idle, so it needs no shutdown. */
final class ThreadEventLoop implements EventLoop {
    private static final long IDLE_TIMEOUT_S = 10;

    private final long origin = System.nanoTime();
    private final ScheduledThreadPoolExecutor executor =
            new ScheduledThreadPoolExecutor(1, task -> createDaemon(task, "nilhaven-failover"));

    ThreadEventLoop() {
        executor.setRemoveOnCancelPolicy(true);
        executor.setKeepAliveTime(IDLE_TIMEOUT_S, TimeUnit.SECONDS);
        executor.allowCoreThreadTimeOut(true);
    }

    /** Returns a pool of such threads for what may block: host name lookups and the application's callbacks. */
    static Executor createWorkerPool() {
        return new ThreadPoolExecutor(0, Integer.MAX_VALUE, IDLE_TIMEOUT_S, TimeUnit.SECONDS,
                new SynchronousQueue<>(), task -> createDaemon(task, "nilhaven-worker"));
    }

    @Override
    public long getTime() {
        return System.nanoTime() - origin;
    }

    @Override
    public Future<?> scheduleAt(long time, Runnable task) {
        return executor.schedule(task, time - getTime(), TimeUnit.NANOSECONDS);
    }

    private static Thread createDaemon(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
