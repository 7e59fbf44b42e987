package com.ledgerline.tso;

import java.util.concurrent.CompletableFuture;

/** A call that is under way. */
final class Call {
    final long tenant;
    /** Zero in a call for bounds. */
    final int count;
    /** By {@link Connection#now}. */
    final long deadlineNanos;
    /** Whether the program has the future, and may have chained its own code to it. */
    final boolean exposed;
    final CompletableFuture<Timestamp> future = new CompletableFuture<>();

    /** Why the agent has given up, if it has. */
    int reason;
    /** It is counted among the connection's woken calls. */
    boolean woken;
    /** Its caller waits for it no longer. */
    boolean resumed;
    long first;
    /** Of bounds, whose minimum is {@code first}. */
    long max;
    TsoException failure;

    Call(long tenant, int count, long deadlineNanos, boolean exposed) {
        this.tenant = tenant;
        this.count = count;
        this.deadlineNanos = deadlineNanos;
        this.exposed = exposed;
    }

    void complete() {
        if (failure == null) {
            future.complete(new Timestamp(first));
        } else {
            future.completeExceptionally(failure);
        }
    }
}
