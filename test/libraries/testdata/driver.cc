// The driver of clients/c. ../drivers/driver.go has its commands.
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iostream>
#include <optional>
#include <sstream>
#include <thread>
#include <vector>

#include <tso.hpp>

namespace {

using Clock = std::chrono::steady_clock;

// One write is atomic, so threads and child processes need no lock.
void reply(const std::string &tag, const std::function<tso::Timestamp()> &outcome) {
    std::string line = tag + " ";
    try {
        line += "ok " + std::to_string(outcome());
    } catch (const tso::Error &error) {
        line += tso_status_name(error.status()) + std::string(error.retryable() ? " true " : " false ") + error.what();
    }
    line += "\n";
    if (write(STDOUT_FILENO, line.data(), line.size()) < 0) _exit(1);
}

struct Caller {
    const tso::Client &client;
    std::uint64_t turn, tenants;
    Clock::time_point began, until;
    struct Record {
        std::uint64_t tenant;
        Clock::duration sent, received;
        tso::Timestamp first;
    };
    std::deque<Record> records{};
    std::promise<tso_result> ended{};

    std::uint64_t begin() {
        records.push_back({turn++ % tenants + 1, Clock::now() - began, {}, 0});
        return records.back().tenant;
    }

    // Returns whether to go on.
    bool end(tso_result result) {
        auto now = Clock::now();
        records.back().received = now - began;
        records.back().first = result.first;
        bool more = result.status == TSO_OK && now < until;
        if (!more) ended.set_value(result);
        return more;
    }

    void block() {
        while (end(tso_next(client.handle(), begin()))) continue;
    }

    void chain() {
        client.reserve_async(begin(), 1, tso::default_timeout, [this](tso_result result) {
            if (end(result)) chain();
        });
    }
};

tso::Timestamp load(const tso::Client &client, std::istream &words) {
    std::string mode, path;
    std::uint64_t count, tenants, ms;
    words >> mode >> count >> tenants >> ms >> path;
    auto began = Clock::now();
    std::deque<Caller> callers;
    std::vector<std::future<tso_result>> results;
    std::vector<std::thread> threads;
    for (std::uint64_t i = 0; i < count; i++) {
        callers.push_back({client, i, tenants, began, began + std::chrono::milliseconds(ms)});
        results.push_back(callers.back().ended.get_future());
        threads.emplace_back(mode == "blocking" ? &Caller::block : &Caller::chain, &callers.back());
    }
    for (auto &thread : threads) thread.join();
    for (auto &result : results) result.wait();
    tso_next(client.handle(), 1); // The last callback has returned once a later one has run.
    std::ofstream file(path);
    for (auto &caller : callers) {
        for (auto &r : caller.records) {
            file << r.tenant << ' ' << r.sent.count() << ' ' << r.received.count() << ' ' << r.first << '\n';
        }
    }
    for (auto &result : results) tso::value(result.get());
    return 0;
}

[[maybe_unused]] bool other_threads_sleep() {
    int awake = 0;
    for (const auto &task : std::filesystem::directory_iterator("/proc/self/task")) {
        std::string stat;
        std::getline(std::ifstream(task.path() / "stat"), stat);
        awake += stat.find(") S ") == std::string::npos;
    }
    return awake == 1;
}

// The address sanitizer does not free its locks in a child, which would hang on one that another thread held at the fork.
pid_t safe_fork() {
#ifdef __SANITIZE_ADDRESS__
    for (int quiet = 0; quiet < 3; quiet = other_threads_sleep() ? quiet + 1 : 0) usleep(1000);
#endif
    return fork();
}

// Does some work in the first process of a new PID namespace, which is ended if it hangs.
void as_process_1(const std::function<void()> &work) {
    int status;
    if (safe_fork() == 0) {
        alarm(30);
        if (unshare(CLONE_NEWPID) != 0) _exit(1);
        if (safe_fork() == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            work();
            _exit(0);
        }
        _exit(wait(&status) < 0 || status != 0);
    }
    if (wait(&status) < 0 || status != 0) _exit(1);
}

} // namespace

int main(int, char **argv) {
    std::optional<tso::Client> client(std::in_place, argv[1], std::stoull(argv[2]));
    std::deque<std::future<void>> threads;
    auto in_thread = [&](std::string tag, std::function<tso::Timestamp()> call) {
        while (!threads.empty() && threads.front().wait_for(tso::Timeout(0)) == std::future_status::ready) {
            threads.pop_front();
        }
        threads.push_back(std::async(std::launch::async, reply, tag, call));
    };
    for (std::string line; std::getline(std::cin, line);) {
        std::istringstream words(line);
        std::string tag, mode;
        words >> tag >> mode;
        if (mode == "close" || mode == "load") {
            reply(tag, [&] { return mode == "load" ? load(*client, words) : (client.reset(), 0); });
            continue;
        }
        std::uint64_t tenant;
        std::string third;
        std::int64_t ms;
        words >> tenant >> third >> ms;
        std::uint64_t argument = std::stoull(third);
        auto count = static_cast<std::uint32_t>(argument);
        tso::Timeout timeout(ms);
        auto block = [=, &client] { return client->reserve(tenant, count, timeout); };
        if (mode == "blocking") {
            in_thread(tag, block);
        } else if (mode == "min" || mode == "max") {
            in_thread(tag, [=, &client] {
                tso::Bounds bounds = client->bounds(timeout);
                return mode == "min" ? bounds.min : bounds.max;
            });
        } else if (mode == "above") {
            in_thread(tag, [=, &client] { return client->next_above(tenant, argument, timeout); });
        } else if (mode == "recent") {
            in_thread(tag, [=, &client] { return client->recent(tenant, tso::Timeout(argument), timeout).value; });
        } else if (mode == "validate") {
            in_thread(tag, [=, &client] { return client->validate(tenant, argument, timeout); });
        } else if (mode == "future") {
            in_thread(tag, [future = client->reserve_async(tenant, count, timeout).share()] { return future.get(); });
        } else if (mode == "namesake") {
            as_process_1([&] {
                tso::Client own(argv[1]);
                as_process_1([&] { reply(tag, [&] { return own.reserve(tenant, count, timeout); }); });
            });
        } else if (mode == "retrying") {
            client->reserve_async(tenant, count, timeout, [=, &same = *client](tso_result) {
                reply(tag, [&] { return same.reserve_async(tenant, count, timeout).get(); });
            });
        } else if (mode == "inherited" || mode == "reopened") {
            if (safe_fork() == 0) {
                if (mode == "reopened") client.emplace(argv[1]);
                reply(tag, block);
                client.reset();
                _exit(0);
            }
            int status;
            if (wait(&status) < 0 || status != 0) return 1;
        } else {
            try {
                client->reserve_async(tenant, count, timeout, [=, &client](tso_result result) {
                    if (mode == "closing") client.reset();
                    reply(tag, [&] { return mode == "nested" ? block() : tso::value(result); });
                });
            } catch (const tso::Error &error) {
                reply(tag, [&]() -> tso::Timestamp { throw error; });
            }
        }
    }
    client.reset();
}
