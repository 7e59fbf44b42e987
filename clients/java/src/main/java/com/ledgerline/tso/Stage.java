package com.ledgerline.tso;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A future whose waiter runs no other task meanwhile, and whose further stages are alike. A plain one runs those that are
 * queued in its default executor, if the waiter belongs to that pool. Other transactions would then run inside its locks.
 */
class Stage<T> extends CompletableFuture<T> {
    /** It passes tasks to the usual pool, without being that pool. */
    private static final Executor USUAL = new CompletableFuture<Void>().defaultExecutor()::execute;

    @Override
    public Executor defaultExecutor() {
        return USUAL;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new Stage<>();
    }
}
