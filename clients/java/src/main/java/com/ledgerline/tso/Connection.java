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
    private static final long ORIGIN = System.nanoTime();

    /** One socket. */
    private static final class Link {
        final SocketChannel channel;
        final SelectionKey key;
        /** {@code lastWritten} when the connection was made. */
        final long writtenBefore;
        final ByteBuffer input = Frame.newBuffer();
        final ByteBuffer output = Frame.newBuffer();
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

    /**
     * A monitor, since the JVM frees that however its holder fails, as by a full stack or heap. On Java 21 a virtual thread
     * also keeps its carrier while it waits for one, and so cannot hold up the rest for want of another.
     */
    private final Object lock = new Object();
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
    /** An error has cut a turn or a write short, perhaps in the middle of a frame. Each call is still in one of the lists. */
    private boolean torn;
    private volatile boolean closing;

    // The rest is the thread's own.
    private long cluster;
    private long nextDial;
    private IOException dialError;
    /** Calls to complete once the lock has been released. */
    private final List<Call> ended = new ArrayList<>();
    private final Completer completer;
    /** The completer has calls queued, and must be tended. */
    private boolean completing;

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
        connection.rehearseFailure();
        Thread thread = new Thread(connection::run, "tso");
        thread.setDaemon(true);
        thread.start();
        return connection;
    }

    /**
     * Initializes the classes that a failure needs, the JDK's too. A class stays broken for good if it is first used while
     * the heap is full.
     */
    private void rehearseFailure() throws IOException {
        try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
            channel.configureBlocking(false).register(selector, 0);
        }
        selector.selectNow();
        Call call = new Call(null, 0, true);
        calls.put(0L, call);
        disconnect(Kind.DISCONNECTED);
        ended.clear();
        call.future.thenRun(() -> {});
        call.ended.countDown();
        call.completeFuture();
    }

    /** Returns a time in nanoseconds that, unlike System.nanoTime, never overflows. */
    static long now() {
        return System.nanoTime() - ORIGIN;
    }

    private static long ceilingMillis(long nanos) {
        return (nanos + MILLISECOND - 1) / MILLISECOND;
    }

    void begin(Call call) throws TsoException {
        synchronized (lock) {
            if (closing || calls.size() == MAX_CALLS) {
                throw new TsoException(closing ? Kind.CLOSED : Kind.TOO_MANY_CALLS);
            }
            calls.put(++lastId, call);
            if (call.deadlineNanos < earliest || link == null) {
                earliest = Math.min(earliest, call.deadlineNanos);
                wake();
            }
            offerToWrite();
        }
    }

    /** Notes that a call's caller runs again. An interrupted one does so before the call has ended. */
    void resume(Call call) {
        synchronized (lock) {
            call.resumed = true;
            if (call.woken) {
                call.woken = false;
                gatherUntil = --woken == 0 ? 0 : gatherUntil;
                offerToWrite();
            }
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
        synchronized (lock) {
            closing = true;
            wake();
        }
    }

    private void run() {
        try (selector) {
            while (!closing) {
                try {
                    takeTurns();
                } catch (RuntimeException | Error e) { // A full heap can surface as any of these, so call nothing here.
                    synchronized (lock) {
                        torn = true;
                    }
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

    /** It is apart from {@code run}, since under a full heap the JVM may drop a compiled frame with its handlers. */
    private void takeTurns() throws IOException {
        while (!closing) {
            takeTurn();
        }
    }

    private void takeTurn() throws IOException {
        int received = awaitWork() ? receive() : 0;
        synchronized (lock) {
            if (received < 0) {
                disconnect(Kind.DISCONNECTED);
            } else if (received > 0) {
                takeInput();
            }
            endLateCalls();
        }
        deliver();
        synchronized (lock) {
            if (wantsConnection() && now() >= nextDial) {
                dial();
            }
            gatherUntil = now() < gatherUntil ? gatherUntil : 0;
            if (canWrite()) {
                write();
            }
        }
    }

    /** Sleeps until there is work, and returns whether that includes reading. */
    private boolean awaitWork() throws IOException {
        long timeoutMillis;
        synchronized (lock) {
            if (torn) {
                earliest = 0;
                disconnect(Kind.DISCONNECTED);
                torn = false;
            }
            timeoutMillis = prepareToSleep();
        }
        Thread.interrupted(); // An interrupt would end every later select at once.
        boolean readable = selector.select(key -> {}, timeoutMillis) > 0 && link != null && link.key.isReadable();
        synchronized (lock) {
            asleep = false;
        }
        return readable;
    }

    private int receive() {
        try {
            return link.channel.read(link.input);
        } catch (IOException e) {
            return -1;
        }
    }

    private void deliver() {
        synchronized (lock) {
            countWoken();
        }
        for (Call call : ended) {
            if (call.future != null) {
                call.ended.countDown();
                completer.add(call);
            } else {
                unwoken.add(call);
            }
        }
        wakeCallers(Integer.MAX_VALUE);
        for (Call call : ended) {
            call.ended.countDown(); // The caller that was to wake it may have failed.
        }
        ended.clear();
        completing = completer.tend();
    }

    private void endAllCalls() {
        synchronized (lock) {
            closing = true;
            lastWritten = lastId;
            disconnect(Kind.CLOSED);
        }
        deliver();
    }

    // The methods from here on are called with the lock held.

    private void wake() {
        if (asleep) {
            selector.wakeup();
        }
        asleep = false;
    }

    /** A caller writes once at most, and leaves the rest to the thread. */
    private void offerToWrite() {
        if (asleep && canWrite()) {
            write();
        }
        if (torn || canWrite()) {
            wake();
        }
    }

    private boolean canWrite() {
        return link != null && !torn && gatherUntil == 0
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
                Frame.putCall(output, lastWritten, call.request, timeoutMillis);
            }
        }
    }

    private void write() {
        torn = true; // Until it has ended well: a caller may have no stack left for a handler.
        fill(link.output);
        try {
            link.channel.write(link.output.flip());
        } catch (IOException e) {
            shutInput(link.channel); // The thread reads the end.
        }
        link.output.compact();
        torn = false;
    }

    /** Returns the timeout of the thread's select. */
    private long prepareToSleep() {
        if (link != null) {
            link.key.interestOps(canWrite() ? SelectionKey.OP_READ | SelectionKey.OP_WRITE : SelectionKey.OP_READ);
        }
        long until = closing ? 0 : Math.min(earliest, wantsConnection() ? nextDial : NEVER);
        until = Math.min(until, gatherUntil != 0 ? gatherUntil : NEVER);
        until = Math.min(until, completing ? now() + MILLISECOND : NEVER);
        asleep = true;
        return until == NEVER ? 0 : Math.max(1, ceilingMillis(until - now()));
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
        } finally {
            closeQuietly(link == null ? channel : null);
        }
    }

    private void takeInput() {
        ByteBuffer input = link.input;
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
        if (answer.id() < 1 || answer.id() > lastWritten) {
            return false;
        }
        Long id = answer.id();
        Call call = calls.get(id);
        if (call == null) {
            return true; // It is late.
        }
        if (!call.request.isAnsweredBy(answer)) {
            return false;
        }
        if (answer.failure() == null && answer.kind() == Frame.BOUNDS) {
            call.first = answer.first();
            call.max = answer.max();
        } else if (answer.failure() == null) {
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
            Link old = link;
            link = null;
            old.key.cancel();
            closeQuietly(old.channel);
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

    private void countWoken() {
        for (Call call : ended) {
            if (!call.resumed && !call.woken) {
                call.woken = true;
                gatherUntil = woken++ == 0 ? now() + GATHER_LIMIT : gatherUntil;
            }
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
