import com.ledgerline.tso.Client;
import com.ledgerline.tso.Timestamp;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Scenarios of clients/java among a program's pools and locks. Usage: Threads SOCKET SCENARIO. It exits with 1 if one fails. */
final class Threads {
    private static final int TASKS = 200;
    private static final int PATIENCE_SECONDS = 45;
    private static final Object LOCK = new Object();
    private static volatile boolean outOfThreads;
    /** Every thread inherits it, so it can make the creation of any fail as it does at the system's limit. */
    private static final ThreadLocal<Object> LIMIT = new InheritableThreadLocal<>() {
        @Override
        protected Object childValue(Object parent) {
            if (outOfThreads) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return parent;
        }
    };
    private static int inside;
    private static Object hoard;

    private Threads() {}

    private static Timestamp call(Callable<Timestamp> way) {
        try {
            return way.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }

    private static void commit(Callable<Timestamp> way) {
        synchronized (LOCK) {
            if (++inside > 1) {
                throw new AssertionError("two transactions are inside the lock");
            }
            call(way);
            inside--;
        }
    }

    private static CompletableFuture<Void> many(Supplier<CompletableFuture<?>> task) {
        List<CompletableFuture<?>> all = Stream.generate(task).limit(TASKS).toList();
        return CompletableFuture.allOf(all.toArray(new CompletableFuture<?>[0]));
    }

    /** The stages are chained before their futures can complete, or else wait for the lock, so the pool runs most of them. */
    private static CompletableFuture<Void> stages(Client client, Callable<Timestamp> way) {
        synchronized (LOCK) {
            return many(() -> client.nextAsync(1).thenRun(() -> commit(way)));
        }
    }

    private static CompletableFuture<Void> virtualSessions(Client client) throws Exception {
        Executor threads = (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        long began = System.nanoTime();
        return many(() -> CompletableFuture.runAsync(() -> {
            Object own = new Object();
            while (System.nanoTime() - began < TimeUnit.SECONDS.toNanos(10)) {
                call(() -> client.next(1));
                synchronized (own) {
                    call(() -> client.next(1));
                }
            }
        }, threads));
    }

    /** A query takes all the memory and fails, again and again, while other sessions call. */
    private static CompletableFuture<Void> fillHeap(Client client, int queries, long fullMillis)
            throws InterruptedException {
        for (int i = 0; i < 16; i++) {
            Thread session = new Thread(() -> keepCalling(client));
            session.setDaemon(true);
            session.start();
        }
        for (int i = 0; i < queries; i++) {
            Thread.sleep(100);
            try {
                while (true) {
                    hoard = new Object[] {hoard};
                }
            } catch (OutOfMemoryError e) {
                Thread.sleep(fullMillis);
                hoard = null;
            }
        }
        return servedAtTheSecondTry(client);
    }

    private static void keepCalling(Client client) {
        while (true) {
            try {
                client.next(1);
            } catch (Throwable e) {
                // Only the calls after the last query must succeed.
            }
        }
    }

    /** Fills the stack, and calls at each depth on the way back, until a call has room. */
    private static void overflow(Client client) throws Exception {
        try {
            overflow(client);
        } catch (StackOverflowError e) {
            client.next(1);
        }
    }

    private static CompletableFuture<Void> fillStack(Client client) {
        for (int i = 0; i < 3; i++) {
            try {
                overflow(client);
            } catch (Exception e) {
                // Only the later calls must succeed.
            }
        }
        return servedAtTheSecondTry(client);
    }

    private static CompletableFuture<Void> servedAtTheSecondTry(Client client) {
        return client.nextAsync(1).exceptionallyCompose(e -> client.nextAsync(1)).thenRun(() -> {});
    }

    private static CompletableFuture<Void> begin(Client client, String scenario) throws Exception {
        if (scenario.equals("full-stack")) {
            return fillStack(client);
        }
        if (scenario.equals("full-heap")) {
            return fillHeap(client, 10, 100);
        }
        if (scenario.equals("long-full-heap")) {
            return fillHeap(client, 3, 1000);
        }
        Callable<Timestamp> way = switch (scenario.substring(scenario.indexOf('-') + 1)) {
            case "blocking" -> () -> client.next(1);
            case "stage" -> () -> client.nextAsync(1).thenApply(first -> first).join();
            default -> () -> client.nextAsync(1).join();
        };
        outOfThreads = scenario.equals("no-threads");
        if (scenario.startsWith("commits")) { // A thread of the common pool queues the tasks, so they are its own.
            return CompletableFuture.supplyAsync(() -> many(() -> CompletableFuture.runAsync(() -> commit(way))))
                    .thenCompose(all -> all);
        }
        return scenario.equals("virtual") ? virtualSessions(client) : stages(client, way);
    }

    public static void main(String[] args) throws Exception {
        LIMIT.set(LOCK);
        try {
            Client client = Client.open(Path.of(args[0]));
            client.next(1);
            begin(client, args[1]).get(PATIENCE_SECONDS, TimeUnit.SECONDS);
            client.next(1);
        } catch (Exception e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }
}
