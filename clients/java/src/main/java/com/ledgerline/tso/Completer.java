package com.ledgerline.tso;

import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The threads that complete futures, and so run the program's stages. A stage may block on anything, even on a call that
 * is behind it in the queue. So a thread is added whenever the queue is held up. Only the connection's thread calls it.
 */
final class Completer {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    /** A call that has been queued for this long is held up. It is several times what a call takes. */
    private static final long HELD_UP = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long IDLE_LIFE = TimeUnit.SECONDS.toNanos(60);
    /** Tells the threads to end. */
    private static final Call END = new Call(null, 0, false);

    private final Consumer<Call> complete;
    private final BlockingQueue<Call> queue = new LinkedTransferQueue<>();
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final AtomicInteger idle = new AtomicInteger();
    private volatile long lastTakenNanos;

    /** Its first thread never retires, so that futures are completed even while the process can start no other. */
    Completer(Consumer<Call> complete) {
        this.complete = complete;
        start(Long.MAX_VALUE);
    }

    void add(Call call) {
        call.queuedNanos = Connection.now();
        queue.add(call);
    }

    /** Adds a thread if one is needed. Returns whether calls are queued, in which case it must soon be called again. */
    boolean tend() {
        Call oldest = queue.peek();
        if (oldest != null && idle.get() == 0 && needsThread(oldest)) {
            try {
                start(IDLE_LIFE);
            } catch (OutOfMemoryError e) {
                // The process is at its limit on threads. The calls stay queued, and the next turn tries again.
            }
        }
        return oldest != null;
    }

    /** Ends each thread once its stage has returned. No call may be queued. */
    void close() {
        queue.add(END);
    }

    /** More threads than cores help only if some are blocked. One that is blocked in I/O still counts as runnable. */
    private boolean needsThread(Call oldest) {
        long now = Connection.now();
        if (threads.size() < CORES) {
            return true;
        }
        return now - oldest.queuedNanos > HELD_UP && (now - lastTakenNanos > HELD_UP
                || threads.stream().filter(thread -> thread.getState() == Thread.State.RUNNABLE).count() < CORES);
    }

    private void start(long idleLifeNanos) {
        Thread thread = new Thread(() -> work(idleLifeNanos), "tso-stages");
        thread.setDaemon(true);
        thread.start();
    }

    private void work(long idleLifeNanos) {
        threads.add(Thread.currentThread());
        try {
            for (Call call = take(idleLifeNanos); call != null; call = take(idleLifeNanos)) {
                if (call == END) {
                    close(); // For the next thread.
                    return;
                }
                lastTakenNanos = Connection.now();
                while (!tryToComplete(call)) {
                    LockSupport.parkNanos(HELD_UP);
                }
            }
        } finally {
            threads.remove(Thread.currentThread());
        }
    }

    private boolean tryToComplete(Call call) {
        try {
            complete.accept(call);
            return true;
        } catch (OutOfMemoryError e) {
            return false;
        }
    }

    private Call take(long nanos) {
        idle.incrementAndGet();
        try {
            while (true) {
                try {
                    return queue.poll(nanos, TimeUnit.NANOSECONDS);
                } catch (InterruptedException e) {
                    // A stage has interrupted its thread, which must not end that.
                }
            }
        } finally {
            idle.decrementAndGet();
        }
    }
}
