package com.ledgerline.tso;

import com.ledgerline.tso.Frame.Request;
import com.ledgerline.tso.TsoException.Kind;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A client of the timestamp oracle, through the Unix socket of {@code tso agent}.
 *
 * <p>For any one tenant, no two calls ever get the same timestamp, and a call that begins after another has ended gets
 * a larger one. Keep one client for the whole process. Any number of threads may use it at once.
 *
 * <p>IDs of tenants and clusters are unsigned. Read them with {@link Long#parseUnsignedLong}.
 */
public final class Client implements AutoCloseable {
    /** The most timestamps that one call can take. */
    public static final int MAX_COUNT = 65_536;
    /** The time in which a tenant is served again after a failure. */
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    /** A longer timeout is cut to this. */
    public static final Duration MAX_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_PATH_BYTES = 106; // Java's limit on Linux.

    private final Connection connection;

    private Client(Connection connection) {
        this.connection = connection;
    }

    /**
     * {@return a client that keeps to the cluster which gives it its first timestamp or bounds} The agent need not be
     * running yet: a call waits for it.
     *
     * @param socket the agent's socket
     * @throws IOException if the path is empty or too long, or the process is out of file descriptors
     */
    public static Client open(Path socket) throws IOException {
        return open(socket, 0);
    }

    /**
     * {@return a client of only one cluster}
     *
     * @param socket the agent's socket
     * @param cluster the ID that {@code tso status} prints in hexadecimal
     * @throws IOException if the path is empty or too long, or the process is out of file descriptors
     */
    public static Client open(Path socket, long cluster) throws IOException {
        String path = socket.toString().replaceFirst("^unix:", ""); // As in the agent's --listen.
        if (path.isEmpty() || path.getBytes(StandardCharsets.UTF_8).length > MAX_PATH_BYTES) {
            throw new IOException("tso: a socket's path must have 1 to " + MAX_PATH_BYTES + " bytes: " + path);
        }
        return new Client(Connection.start(UnixDomainSocketAddress.of(path), cluster));
    }

    /**
     * {@return one timestamp} It blocks for {@link #DEFAULT_TIMEOUT} at most.
     *
     * @param tenant whose timestamp to take
     * @throws TsoException if the call fails
     * @throws InterruptedException if the thread is interrupted, which disturbs no other call
     */
    public Timestamp next(long tenant) throws TsoException, InterruptedException {
        return reserve(tenant, 1, DEFAULT_TIMEOUT);
    }

    /**
     * {@return the first of some consecutive timestamps} It blocks.
     *
     * @param tenant whose timestamps to take
     * @param count from 1 to {@link #MAX_COUNT}
     * @param timeout how long to wait; zero or less has passed already
     * @throws TsoException if the call fails
     * @throws InterruptedException if the thread is interrupted, which disturbs no other call
     */
    public Timestamp reserve(long tenant, int count, Duration timeout) throws TsoException, InterruptedException {
        return await(begin(forRange(tenant, count), timeout, false));
    }

    /**
     * {@return two timestamps that hold for all tenants} It blocks.
     *
     * @param timeout how long to wait; zero or less has passed already
     * @throws TsoException if the call fails
     * @throws InterruptedException if the thread is interrupted, which disturbs no other call
     */
    public Bounds bounds(Duration timeout) throws TsoException, InterruptedException {
        Call call = begin(new Request(Frame.BOUNDS, 0, 0, 0), timeout, false);
        Timestamp min = await(call);
        return new Bounds(min, new Timestamp(call.max));
    }

    /**
     * {@return one timestamp that is above a value} It blocks until the tenant's time has passed the value, and never
     * advances the tenant. If that lies beyond the timeout, it fails at once with {@link Kind#AHEAD}.
     *
     * @param tenant whose timestamp to take
     * @param value any timestamp, such as another tenant's
     * @param timeout how long to wait; zero or less has passed already
     * @throws TsoException if the call fails
     * @throws InterruptedException if the thread is interrupted, which disturbs no other call
     */
    public Timestamp nextAbove(long tenant, Timestamp value, Duration timeout)
            throws TsoException, InterruptedException {
        return await(begin(new Request(Frame.NEXT_ABOVE, tenant, 0, value.bits()), timeout, false));
    }

    /**
     * {@return a timestamp for a stale read} It blocks, and the agent asks the cluster only if it has none.
     *
     * @param tenant whose timestamp to get
     * @param maxAge the timestamp is at or above all that the tenant had received so long before the call began
     * @param timeout how long to wait; zero or less has passed already
     * @throws TsoException if the call fails
     * @throws InterruptedException if the thread is interrupted, which disturbs no other call
     */
    public StaleTimestamp recent(long tenant, Duration maxAge, Duration timeout)
            throws TsoException, InterruptedException {
        long millis = Math.max(TimeUnit.MILLISECONDS.convert(maxAge), 0);
        return new StaleTimestamp(await(begin(new Request(Frame.RECENT, tenant, 0, millis), timeout, false)));
    }

    /**
     * {@return whether a value is safe to read at} If it is, no call that begins afterwards gets a timestamp at or
     * below it. It blocks.
     *
     * @param tenant whose data is to be read
     * @param value the timestamp that a user has given
     * @param timeout how long to wait; zero or less has passed already
     * @throws TsoException if the call fails
     * @throws InterruptedException if the thread is interrupted, which disturbs no other call
     */
    public boolean validate(long tenant, Timestamp value, Duration timeout) throws TsoException, InterruptedException {
        try {
            await(begin(new Request(Frame.VALIDATE, tenant, 0, value.bits()), timeout, false));
            return true;
        } catch (TsoException e) {
            if (e.kind() == Kind.AHEAD) {
                return false;
            }
            throw e;
        }
    }

    private Timestamp await(Call call) throws TsoException, InterruptedException {
        try {
            while (call.ended.getCount() > 0) {
                call.ended.await(1, TimeUnit.SECONDS); // Another caller may fail halfway through waking this one.
            }
        } finally {
            connection.wakeCallers(Connection.WAKES_PER_CALLER);
            connection.resume(call);
        }
        if (call.failure != null) {
            throw (TsoException) call.failure.fillInStackTrace();
        }
        return new Timestamp(call.first);
    }

    /**
     * {@return one timestamp to come} The call has {@link #DEFAULT_TIMEOUT}.
     *
     * @param tenant whose timestamp to take
     */
    public CompletableFuture<Timestamp> nextAsync(long tenant) {
        return reserveAsync(tenant, 1, DEFAULT_TIMEOUT);
    }

    /**
     * {@return the first of some consecutive timestamps to come, or a TsoException} The future is completed in a pool
     * of the client's, so what is chained to it may make further calls, and wait for them.
     *
     * @param tenant whose timestamps to take
     * @param count from 1 to {@link #MAX_COUNT}
     * @param timeout how long to wait; zero or less has passed already
     */
    public CompletableFuture<Timestamp> reserveAsync(long tenant, int count, Duration timeout) {
        try {
            return begin(forRange(tenant, count), timeout, true).future;
        } catch (TsoException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Ends the calls that are under way, and all later ones, with {@link Kind#CLOSED}. */
    @Override
    public void close() {
        connection.close();
    }

    private static Request forRange(long tenant, int count) throws TsoException {
        if (count < 1 || count > MAX_COUNT) {
            throw new TsoException(Kind.INVALID);
        }
        return new Request(Frame.RESERVE, tenant, count, 0);
    }

    private Call begin(Request request, Duration timeout, boolean async) throws TsoException {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new TsoException(Kind.TIMED_OUT);
        }
        Duration allowed = timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT;
        Call call = new Call(request, Connection.now() + allowed.toNanos(), async);
        connection.begin(call);
        return call;
    }
}
