import com.ledgerline.tso.Client;
import com.ledgerline.tso.Timestamp;
import com.ledgerline.tso.TsoException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The driver of clients/java. ../drivers/driver.go has its commands. */
final class Driver {
    private record Record(long tenant, long sent, long received, Timestamp first) {}

    private static final class Caller {
        final List<Record> records = new ArrayList<>();
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        final Client client;
        final long tenants;
        final long began;
        final long length;
        long turn;
        long sent;

        Caller(Client client, long turn, long tenants, long began, long length) {
            this.client = client;
            this.turn = turn;
            this.tenants = tenants;
            this.began = began;
            this.length = length;
        }

        long begin() {
            sent = System.nanoTime() - began;
            return turn % tenants + 1;
        }

        /** Returns whether to go on. */
        boolean end(Timestamp first) {
            long received = System.nanoTime() - began;
            records.add(new Record(turn++ % tenants + 1, sent, received, first));
            return received < length || !ended.complete(null);
        }

        void block() {
            try {
                while (end(client.next(begin()))) {
                    continue;
                }
            } catch (TsoException | InterruptedException e) {
                ended.completeExceptionally(e);
            }
        }

        void chain() {
            client.nextAsync(begin()).whenComplete((first, failure) -> {
                if (failure != null) {
                    ended.completeExceptionally(failure);
                } else if (end(first)) {
                    chain();
                }
            });
        }
    }

    private Driver() {}

    private static void reply(String tag, Callable<Timestamp> outcome) {
        try {
            Timestamp first = outcome.call();
            assert Timestamp.parse(first.toString()).equals(first) && first.compareTo(new Timestamp(0)) >= 0;
            assert first.time().toEpochMilli() >= 0;
            System.out.println(tag + " ok " + first);
        } catch (Exception e) {
            if ((e instanceof TsoException ? e : e.getCause()) instanceof TsoException failure) {
                String status = failure.kind().name().toLowerCase(Locale.ROOT);
                System.out.println(tag + " " + status + " " + failure.isRetryable() + " " + failure.getMessage());
            } else {
                System.out.println(tag + " " + e.getClass().getSimpleName());
            }
        }
    }

    private static Timestamp load(Client client, String[] words) throws Exception {
        List<Caller> callers = new ArrayList<>();
        long began = System.nanoTime();
        long length = Long.parseLong(words[5]) * 1_000_000;
        for (int i = 0; i < Integer.parseInt(words[3]); i++) {
            Caller caller = new Caller(client, i, Long.parseLong(words[4]), began, length);
            callers.add(caller);
            new Thread(words[2].equals("blocking") ? caller::block : caller::chain).start();
        }
        callers.forEach(caller -> caller.ended.join());
        try (PrintWriter file = new PrintWriter(words[6])) {
            for (Caller caller : callers) {
                caller.records.forEach(r -> file.println(r.tenant + " " + r.sent + " " + r.received + " " + r.first));
            }
        }
        return new Timestamp(0);
    }

    private static void call(Client client, Executor threads, String[] words) {
        String tag = words[0];
        long tenant = Long.parseUnsignedLong(words[2]);
        long argument = new BigInteger(words[3]).longValue();
        int count = (int) argument;
        Duration timeout = Duration.ofMillis(Long.parseLong(words[4]));
        Callable<Timestamp> block = () -> client.reserve(tenant, count, timeout);
        switch (words[1]) {
            case "blocking" -> threads.execute(() -> reply(tag, block));
            case "min" -> threads.execute(() -> reply(tag, () -> client.bounds(timeout).min()));
            case "max" -> threads.execute(() -> reply(tag, () -> client.bounds(timeout).max()));
            case "above" -> reply(tag, () -> client.nextAbove(tenant, new Timestamp(argument), timeout));
            case "recent" -> reply(tag, () -> client.recent(tenant, Duration.ofMillis(argument), timeout).forReading());
            case "validate" -> reply(tag,
                    () -> new Timestamp(client.validate(tenant, new Timestamp(argument), timeout) ? 1 : 0));
            case "interrupted" -> {
                Thread.currentThread().interrupt();
                reply(tag, block);
                Thread.interrupted();
            }
            case "nested" -> client.reserveAsync(tenant, count, timeout).thenRun(() -> reply(tag, block));
            default -> {
                CompletableFuture<Timestamp> future = client.reserveAsync(tenant, count, timeout);
                future.whenComplete((first, failure) -> reply(tag, future::join));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Client client = Client.open(Path.of(args[0]), Long.parseUnsignedLong(args[1]));
        Executor threads = Executors.newCachedThreadPool();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            String[] words = line.split(" ");
            switch (words[1]) {
                case "close" -> {
                    client.close();
                    reply(words[0], () -> new Timestamp(0));
                }
                case "load" -> reply(words[0], () -> load(client, words));
                default -> call(client, threads, words);
            }
        }
        System.exit(0);
    }
}
