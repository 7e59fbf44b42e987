package com.ledgerline.tso;

import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The threads that complete futures, and so run the program's stages. A stage may block on anything, even on a call that
 * is behind it in the queue. So a thread is added whenever the queue is held up. Only the connection's thread calls it.
 *
 * <p>Waking a thread takes longer than dozens of short stages. So one is woken at a time, and wakes the next before it
 * runs a stage, if calls are still queued.
 */
final class Completer {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    /** A call that has been queued for this long is held up. It is several times what a call takes. */
    private static final long HELD_UP = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long IDLE_LIFE = TimeUnit.SECONDS.toNanos(60);
    /** Tells the threads to end. */
    private static final Call END = new Call(null, 0, false);

    private final Consumer<Call> complete;
    private final Queue<Call> queue = new ConcurrentLinkedQueue<>();
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private volatile long lastTakenNanos;

    /** Idle threads wait on this monitor, which guards the changes of the next two fields. */
    private final Object rest = new Object();
    private volatile int idle;
    /** An idle thread has been woken, and has yet to look at the queue. */
    private volatile boolean waking;

    /** Its first thread never retires, so that futures are completed even while the process can start no other. */
    Completer(Consumer<Call> complete) {
        this.complete = complete;
        start(Long.MAX_VALUE);
    }

    /** Queues a call. {@code tend} must follow. */
    void add(Call call) {
        call.queuedNanos = Connection.now();
        queue.add(call);
    }

    /** Wakes or adds a thread if one is needed. Returns whether calls are queued, and so it must soon be called again. */
    boolean tend() {
        wakeOne();
        Call oldest = queue.peek();
        if (oldest != null && idle == 0 && needsThread(oldest)) {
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
        wakeOne();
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

    /** Returns the next call, or null if none comes for so long. */
    private Call take(long nanos) {
        Call call = queue.poll();
        if (call == null) {
            call = await(nanos);
        }
        wakeOne();
        return call;
    }

    private Call await(long nanos) {
        long began = Connection.now();
        synchronized (rest) {
            idle++;
            Call call = queue.poll();
            for (long left = nanos; call == null && left > 0; left = nanos - (Connection.now() - began)) {
                try {
                    rest.wait(left / 1_000_000 + 1);
                } catch (InterruptedException | OutOfMemoryError e) {
                    // A stage has interrupted its thread, which must not end that.
                }
                waking = false;
                call = queue.poll();
            }
            idle--;
            return call;
        }
    }

    private void wakeOne() {
        if (waking || idle == 0 || queue.isEmpty()) {
            return;
        }
        synchronized (rest) {
            if (!waking && idle > 0) {
                waking = true;
                rest.notify();
            }
        }
    }
}
