package com.ledgerline.tso;

import java.util.concurrent.CountDownLatch;

/** A call that is under way. */
final class Call {
    final Frame.Request request;
    /** By {@link Connection#now}. */
    final long deadlineNanos;
    /** Null in a blocking call. The program may have chained its own code to it. */
    final Pending future;
    /**
     * Opens once the outcome is known, or the program has completed the future. Callers wait here, and not for a future,
     * whose {@code get} runs other tasks of the caller's pool: inside whatever locks the caller holds.
     */
    final CountDownLatch ended = new CountDownLatch(1);

    /** Why the agent has given up, if it has. */
    int reason;
    /** It is counted among the connection's woken calls. */
    boolean woken;
    /** Its caller waits for it no longer. */
    boolean resumed;
    /** When it was given to the {@link Completer}. */
    long queuedNanos;
    long first;
    /** Of bounds, whose minimum is {@code first}. */
    long max;
    TsoException failure;

    Call(Frame.Request request, long deadlineNanos, boolean async) {
        this.request = request;
        this.deadlineNanos = deadlineNanos;
        this.future = async ? new Pending(this) : null;
    }

    /** Runs the program's stages, unless that has been done. {@code ended} must be open. */
    void completeFuture() {
        if (failure == null) {
            future.complete(new Timestamp(first));
        } else {
            future.completeExceptionally(failure);
        }
    }
}
