package com.ledgerline.tso;

import com.ledgerline.tso.TsoException.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The connection to the agent, and its thread. The thread connects, reads answers and ends the calls whose deadlines
 * pass. Nothing blocks but its select, so a stopped agent delays no deadline, and no interrupt closes the channel.
 *
 * <p>While the thread sleeps, a caller writes its own call, which spares a lone call a switch of threads. While it is
 * awake, or callers that it has woken have yet to run, calls gather, and are written together. That spares the agent
 * and the cluster many small requests. See journal/decisions/libraries.md.
 */
final class Connection {
    private static final int MAX_CALLS = 65_536;
    private static final long MILLISECOND = 1_000_000;
    private static final long NEVER = Long.MAX_VALUE;
    /** The least time between two attempts to connect. */
    private static final long DIAL_PAUSE = 20 * MILLISECOND;
    /** The agent is told to give up a sixteenth early, and at most this much, so that its reason arrives in time. */
    private static final long REASON_MARGIN = 10 * MILLISECOND;
    /** The longest that calls gather, if a woken caller is slow to run. */
    private static final long GATHER_LIMIT = MILLISECOND;
    /**
     * Waking dozens of callers one after another takes longer than their calls did. So each wakes this many more. The
     * thread goes on waking too, so that none depends on a caller that is slow to run.
     */
    static final int WAKES_PER_CALLER = 2;
    /** So many tries for the lock take about as long as waking a thread does. */
    private static final int LOCK_TRIES = 500;
    private static final long ORIGIN = System.nanoTime();
    /** Naming it here initializes its class, which would stay broken if that first happened under a full heap. */
    private static final Kind WHEN_TORN = Kind.DISCONNECTED;

    /** One socket. A writer that is late for its end can harm no later one. */
    private static final class Link {
        final SocketChannel channel;
        final SelectionKey key;
        /** {@code lastWritten} when the connection was made. */
        final long writtenBefore;
        final ByteBuffer input = Frame.newBuffer();
        final ByteBuffer output = Frame.newBuffer();
        /** Somebody is using {@code output} without the lock. */
        boolean writing;
        boolean welcomed;

        Link(SocketChannel channel, SelectionKey key, long writtenBefore) {
            this.channel = channel;
            this.key = key;
            this.writtenBefore = writtenBefore;
        }
    }

    private final UnixDomainSocketAddress address;
    private final Selector selector;
    /** Blocking calls that have ended, and whose callers nobody has begun to wake. */
    private final Queue<Call> unwoken = new ConcurrentLinkedQueue<>();

    private final ReentrantLock lock = new ReentrantLock();
    /** See {@link #acquire}. */
    private final Object gate = new Object();
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    /** It only rises, so no two calls of a client ever share an ID. */
    private long lastId;
    /** No call up to this ID is still to be put in a link's output. */
    private long lastWritten;
    /** No deadline is before this. */
    private long earliest = NEVER;
    /** Null while there is no connection. Only the thread changes it. */
    private Link link;
    /** The thread will do nothing before {@code earliest}, unless it is woken or can read. */
    private boolean asleep;
    /** Calls that have ended, and whose callers have yet to run. */
    private int woken;
    /** Nothing is written before this. It is 0 unless calls are gathering. */
    private long gatherUntil;
    private boolean closing;

    // The rest is the thread's own.
    private long cluster;
    private long nextDial;
    private IOException dialError;
    /** Calls to complete once the lock has been released. */
    private final List<Call> ended = new ArrayList<>();
    private final Completer completer;
    /** The completer has calls queued, and must be tended. */
    private boolean completing;
    /** A full heap has cut a turn short, perhaps in the middle of a frame. Each call is still in one of the lists. */
    private boolean torn;

    private Connection(UnixDomainSocketAddress address, long cluster) throws IOException {
        this.address = address;
        this.cluster = cluster;
        this.selector = Selector.open();
        this.completer = new Completer(call -> {
            resume(call);
            call.completeFuture();
        });
    }

    static Connection start(UnixDomainSocketAddress address, long cluster) throws IOException {
        Connection connection = new Connection(address, cluster);
        Thread thread = new Thread(connection::run, "tso");
        thread.setDaemon(true);
        thread.start();
        return connection;
    }

    /** Returns a time in nanoseconds that, unlike System.nanoTime, never overflows. */
    static long now() {
        return System.nanoTime() - ORIGIN;
    }

    private static long ceilingMillis(long nanos) {
        return (nanos + MILLISECOND - 1) / MILLISECOND;
    }

    /**
     * Takes the lock. Callers that parked for it would each be woken only once the one before had run. A virtual thread
     * that must park does so within a monitor, where Java 21 leaves it its carrier. Otherwise it might get none again,
     * since callers that wait within their own monitors can hold them all, and everybody would be queued behind it.
     */
    private void acquire() {
        for (int i = 0; i < LOCK_TRIES; i++) {
            if (!lock.isLocked() && lock.tryLock()) {
                return;
            }
            Thread.onSpinWait();
        }
        synchronized (gate) {
            try {
                lock.lock();
            } catch (OutOfMemoryError e) { // To queue takes memory, and those who call this cannot go on without the lock.
                while (!lock.tryLock()) {
                    Thread.yield();
                }
            }
        }
    }

    void begin(Call call) throws TsoException {
        acquire();
        try {
            if (closing || calls.size() == MAX_CALLS) {
                throw new TsoException(closing ? Kind.CLOSED : Kind.TOO_MANY_CALLS);
            }
            calls.put(++lastId, call);
            if (call.deadlineNanos < earliest || link == null) {
                earliest = Math.min(earliest, call.deadlineNanos);
                wake();
            }
            offerToWrite();
        } finally {
            lock.unlock();
        }
    }

    /** Notes that a call's caller runs again. An interrupted one does so before the call has ended. */
    void resume(Call call) {
        acquire();
        try {
            call.resumed = true;
            if (call.woken) {
                call.woken = false;
                gatherUntil = --woken == 0 ? 0 : gatherUntil;
                offerToWrite();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Wakes up to so many callers whose calls have ended. It is called without the lock. */
    void wakeCallers(int most) {
        for (int i = 0; i < most; i++) {
            Call call = unwoken.poll();
            if (call == null) {
                return;
            }
            call.ended.countDown();
        }
    }

    void close() {
        acquire();
        try {
            closing = true;
            wake();
        } finally {
            lock.unlock();
        }
    }

    private void run() {
        acquire();
        try (selector) {
            while (!closing) {
                try {
                    takeTurn();
                } catch (OutOfMemoryError e) {
                    torn = true;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally { // However the thread ends, no call is left to wait for it.
            endAllCalls();
            while (completer.tend()) {
                LockSupport.parkNanos(MILLISECOND);
            }
            completer.close();
        }
    }

    private void takeTurn() throws IOException {
        if (torn) {
            earliest = 0;
            disconnect(WHEN_TORN);
            torn = false;
        }
        if (awaitWork()) {
            read();
        }
        endLateCalls();
        deliver();
        if (wantsConnection() && now() >= nextDial) {
            dial();
        }
        gatherUntil = now() < gatherUntil ? gatherUntil : 0;
        if (canWrite()) {
            write(link);
        }
    }

    /** It releases the lock. */
    private void endAllCalls() {
        try {
            closing = true;
            lastWritten = lastId;
            disconnect(Kind.CLOSED);
            deliver();
        } finally {
            lock.unlock();
        }
    }

    // The methods from here on are called with the lock held. Those that write, sleep, read or deliver release it for
    // a while.

    private void wake() {
        if (asleep) {
            selector.wakeup();
        }
        asleep = false;
    }

    /** A caller writes once at most, and leaves the rest to the thread. */
    private void offerToWrite() {
        if (asleep && canWrite()) {
            write(link);
        }
        if (canWrite()) {
            wake();
        }
    }

    private boolean canWrite() {
        return link != null && !link.writing && gatherUntil == 0
                && (link.output.position() > 0 || lastWritten < lastId);
    }

    private boolean wantsConnection() {
        return link == null && !calls.isEmpty();
    }

    private void fill(ByteBuffer output) {
        long now = now();
        while (lastWritten < lastId && output.remaining() >= Frame.SIZE) {
            Call call = calls.get(++lastWritten);
            if (call != null && call.deadlineNanos > now) {
                long left = call.deadlineNanos - now;
                int timeoutMillis = (int) ceilingMillis(left - Math.min(left / 16, REASON_MARGIN));
                Frame.putCall(output, lastWritten, call.tenant, call.count, timeoutMillis);
            }
        }
    }

    private void write(Link to) {
        fill(to.output);
        to.writing = true;
        lock.unlock();
        try {
            to.channel.write(to.output.flip());
        } catch (IOException e) {
            shutInput(to.channel); // The thread reads the end.
        } finally {
            to.output.compact();
            acquire();
            to.writing = false;
        }
    }

    /** Sleeps until there is work, and returns whether that includes reading. */
    private boolean awaitWork() throws IOException {
        if (link != null) {
            link.key.interestOps(canWrite() ? SelectionKey.OP_READ | SelectionKey.OP_WRITE : SelectionKey.OP_READ);
        }
        long until = Math.min(earliest, wantsConnection() ? nextDial : NEVER);
        until = Math.min(until, gatherUntil != 0 ? gatherUntil : NEVER);
        until = Math.min(until, completing ? now() + MILLISECOND : NEVER);
        long timeoutMillis = until == NEVER ? 0 : Math.max(1, ceilingMillis(until - now()));
        asleep = true;
        lock.unlock();
        try {
            Thread.interrupted(); // An interrupt would end every later select at once.
            return selector.select(key -> {}, timeoutMillis) > 0 && link.key.isReadable();
        } finally {
            acquire();
            asleep = false;
        }
    }

    private void dial() {
        nextDial = now() + DIAL_PAUSE;
        SocketChannel channel = null;
        try {
            channel = SocketChannel.open(StandardProtocolFamily.UNIX);
            channel.configureBlocking(false);
            if (!channel.connect(address) && !channel.finishConnect()) {
                throw new IOException("the agent accepts no connection");
            }
            link = new Link(channel, channel.register(selector, 0), lastWritten);
            Frame.putHello(link.output, cluster);
            dialError = null;
        } catch (IOException e) {
            dialError = e;
            closeQuietly(channel);
        }
    }

    private void read() {
        ByteBuffer input = link.input;
        if (receive(link.channel, input) < 0) {
            disconnect(Kind.DISCONNECTED);
            return;
        }
        input.flip();
        while (input.remaining() >= Frame.SIZE) {
            if (!takeFrame(input)) {
                disconnect(Kind.PROTOCOL);
                return;
            }
            link.welcomed = true;
        }
        input.compact();
    }

    private int receive(SocketChannel channel, ByteBuffer input) {
        lock.unlock();
        try {
            return channel.read(input);
        } catch (IOException e) {
            return -1;
        } finally {
            acquire();
        }
    }

    /** Returns false if the frame cannot have come from a working agent. */
    private boolean takeFrame(ByteBuffer input) {
        if (!link.welcomed) {
            return Frame.takeWelcome(input);
        }
        return Frame.isNotice(input) ? keepTo(Frame.takeNotice(input)) : takeAnswer(Frame.takeAnswer(input));
    }

    /** Binds the client to a cluster, unless it is bound to another, and returns whether it is bound to this one. */
    private boolean keepTo(long named) {
        cluster = cluster == 0 ? named : cluster;
        return cluster == named;
    }

    /** Returns false if the answer cannot have come from a working agent. */
    private boolean takeAnswer(Frame.Answer answer) {
        if (!answer.wellFormed() || answer.id() < 1 || answer.id() > lastWritten) {
            return false;
        }
        Long id = answer.id();
        Call call = calls.get(id);
        if (call == null) {
            return true; // It is late.
        }
        if (answer.count() != call.count) {
            return false;
        }
        if (answer.failure() == null && call.count == 0) {
            call.first = answer.first();
            call.max = answer.max();
        } else if (answer.failure() == null) {
            if (answer.first() == 0 || Long.compareUnsigned(answer.first() + call.count - 1, answer.first()) < 0) {
                return false;
            }
            call.first = answer.first();
            call.failure = keepTo(answer.cluster()) ? null : new TsoException(Kind.WRONG_CLUSTER);
        } else if (answer.failure() == Kind.TIMED_OUT && call.deadlineNanos - now() <= REASON_MARGIN) {
            call.reason = answer.reason(); // No call times out before its deadline.
            return true;
        } else {
            call.failure = new TsoException(answer.failure(), answer.retryable(), answer.reason(), null);
        }
        ended.add(call);
        calls.remove(id);
        return true;
    }

    /**
     * Calls that have not been written wait for the next connection. So do those of one that ends before its welcome: a
     * dying agent's socket still takes connections for a moment.
     */
    private void disconnect(Kind why) {
        if (link != null) {
            if (why == Kind.DISCONNECTED && !link.welcomed) {
                lastWritten = link.writtenBefore;
            }
            closeQuietly(link.channel);
            link = null;
        }
        for (Iterator<Map.Entry<Long, Call>> all = calls.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Long, Call> entry = all.next();
            if (entry.getKey() <= lastWritten) {
                fail(entry.getValue(), new TsoException(why));
                all.remove();
            }
        }
    }

    private void endLateCalls() {
        long now = now();
        if (now < earliest) {
            return;
        }
        earliest = NEVER;
        for (Iterator<Call> all = calls.values().iterator(); all.hasNext(); ) {
            Call call = all.next();
            if (now < call.deadlineNanos) {
                earliest = Math.min(earliest, call.deadlineNanos);
            } else {
                Kind why = link == null ? Kind.NO_AGENT : Kind.TIMED_OUT;
                fail(call, new TsoException(why, true, call.reason, dialError));
                all.remove();
            }
        }
    }

    private void fail(Call call, TsoException failure) {
        call.failure = failure;
        ended.add(call);
    }

    private void deliver() {
        for (Call call : ended) {
            if (!call.resumed && !call.woken) {
                call.woken = true;
                gatherUntil = woken++ == 0 ? now() + GATHER_LIMIT : gatherUntil;
            }
        }
        lock.unlock();
        try {
            for (Call call : ended) {
                if (call.future != null) {
                    call.ended.countDown();
                    completer.add(call);
                } else {
                    unwoken.add(call);
                }
            }
            ended.clear();
            wakeCallers(Integer.MAX_VALUE);
            completing = completer.tend();
        } finally {
            acquire();
        }
    }

    private static void shutInput(SocketChannel channel) {
        try {
            channel.shutdownInput();
        } catch (IOException e) {
            // It has ended already.
        }
    }

    private static void closeQuietly(SocketChannel channel) {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            // The descriptor is gone all the same.
        }
    }
}
