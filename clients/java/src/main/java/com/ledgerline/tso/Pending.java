package com.ledgerline.tso;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a call. A thread that waits for it completes it too, and so needs no thread of the {@link Completer}:
 * those may all be waiting for a lock that the waiter holds.
 */
final class Pending extends Stage<Timestamp> {
    private final Call call;

    Pending(Call call) {
        this.call = call;
    }

    @Override
    public Timestamp get() throws InterruptedException, ExecutionException {
        if (isWaitersToComplete()) {
            await(Long.MAX_VALUE);
        }
        return super.get();
    }

    @Override
    public Timestamp get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        if (!isWaitersToComplete()) {
            return super.get(timeout, unit);
        }
        await(unit.toNanos(timeout));
        return super.get(0, unit);
    }

    @Override
    public Timestamp join() {
        try {
            if (isWaitersToComplete()) {
                await(Long.MAX_VALUE);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt(); // A join waits on, and leaves the thread interrupted.
        }
        return super.join();
    }

    /** Whoever completes it runs its stages, which is better done outside the waiter's locks. */
    private boolean isWaitersToComplete() {
        return !isDone() && getNumberOfDependents() == 0;
    }

    private void await(long nanos) throws InterruptedException {
        whenComplete((first, failure) -> call.ended.countDown()); // The program may cancel it.
        if (call.ended.await(nanos, TimeUnit.NANOSECONDS)) {
            call.completeFuture();
        }
    }
}
