// The client of tso.h, for C++17: it closes itself, throws its errors, and gives futures.
#ifndef TSO_HPP
#define TSO_HPP

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <future>
#include <memory>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

#include "tso.h"

namespace tso {

// Unix milliseconds shifted left by 18 bits, plus a counter.
using Timestamp = std::uint64_t;
using Timeout = std::chrono::milliseconds;

inline constexpr Timeout default_timeout{TSO_DEFAULT_TIMEOUT_MS};

// See tso_bounds.
struct Bounds {
    Timestamp min, max;
};

// See tso_recent.
using StaleTimestamp = tso_stale_timestamp;

// Why a call gave no timestamp.
class Error : public std::runtime_error {
public:
    explicit Error(tso_result result) : std::runtime_error(describe(result)), result_(result) {}

    tso_status status() const noexcept { return result_.status; }
    // Whether the same call may succeed later without anybody's help.
    bool retryable() const noexcept { return result_.retryable; }

private:
    static std::string describe(tso_result result) {
        char text[256];
        return tso_message(result, text, sizeof text);
    }

    tso_result result_;
};

// Returns a result's first timestamp, or throws its Error.
inline Timestamp value(tso_result result) {
    if (result.status != TSO_OK) throw Error(result);
    return result.first;
}

// Any number of threads may use one client at once.
class Client {
public:
    // See tso_open. Throws std::system_error.
    explicit Client(const std::string &socket_path, std::uint64_t cluster = 0)
        : client_(tso_open(socket_path.c_str(), cluster)) {
        if (!client_) {
            int error = errno;
            throw std::system_error(error, std::generic_category(), "tso: " + socket_path);
        }
    }

    Client(Client &&other) noexcept : client_(std::exchange(other.client_, nullptr)) {}

    Client &operator=(Client &&other) noexcept {
        if (this != &other) {
            tso_close(client_);
            client_ = std::exchange(other.client_, nullptr);
        }
        return *this;
    }

    ~Client() { tso_close(client_); }

    // Takes one timestamp, or throws an Error.
    Timestamp next(std::uint64_t tenant, Timeout timeout = default_timeout) const {
        return reserve(tenant, 1, timeout);
    }

    // Takes `count` consecutive timestamps and returns the first, or throws an Error.
    Timestamp reserve(std::uint64_t tenant, std::uint32_t count, Timeout timeout = default_timeout) const {
        return value(tso_reserve(handle(), tenant, count, milliseconds(timeout)));
    }

    // Begins a call. The future holds the timestamp, or an Error.
    std::future<Timestamp> next_async(std::uint64_t tenant, Timeout timeout = default_timeout) const {
        return reserve_async(tenant, 1, timeout);
    }

    std::future<Timestamp> reserve_async(std::uint64_t tenant, std::uint32_t count,
                                         Timeout timeout = default_timeout) const {
        auto promise = std::make_shared<std::promise<Timestamp>>();
        auto future = promise->get_future();
        auto fulfil = [promise](tso_result result) {
            if (result.status == TSO_OK) {
                promise->set_value(result.first);
            } else {
                promise->set_exception(std::make_exception_ptr(Error(result)));
            }
        };
        if (tso_result begun = begin(tenant, count, timeout, fulfil); begun.status != TSO_OK) fulfil(begun);
        return future;
    }

    // Begins a call, or throws an Error. If it has begun, `callback(tso_result)` runs once, under the rules of
    // tso_callback, and must not throw.
    template <class Callback>
    void reserve_async(std::uint64_t tenant, std::uint32_t count, Timeout timeout, Callback callback) const {
        value(begin(tenant, count, timeout, std::move(callback)));
    }

    // Gets two timestamps that hold for all tenants, or throws an Error.
    Bounds bounds(Timeout timeout = default_timeout) const {
        tso_result result = tso_bounds(handle(), milliseconds(timeout));
        return {value(result), result.max};
    }

    // Takes one timestamp that is above another, or throws an Error. See tso_next_above.
    Timestamp next_above(std::uint64_t tenant, Timestamp above, Timeout timeout = default_timeout) const {
        return value(tso_next_above(handle(), tenant, above, milliseconds(timeout)));
    }

    // Gets a timestamp for a stale read, or throws an Error. See tso_recent.
    StaleTimestamp recent(std::uint64_t tenant, std::chrono::milliseconds max_age,
                          Timeout timeout = default_timeout) const {
        auto max_age_ms = static_cast<std::uint64_t>(std::max(max_age, max_age.zero()).count());
        StaleTimestamp stale;
        value(tso_recent(handle(), tenant, max_age_ms, milliseconds(timeout), &stale));
        return stale;
    }

    // Returns whether a timestamp is safe to read at, or throws an Error. See tso_validate.
    [[nodiscard]] bool validate(std::uint64_t tenant, Timestamp timestamp, Timeout timeout = default_timeout) const {
        tso_result result = tso_validate(handle(), tenant, timestamp, milliseconds(timeout));
        if (result.status != TSO_AHEAD) value(result);
        return result.status == TSO_OK;
    }

    // The client, for the functions of tso.h.
    tso_client *handle() const noexcept { return client_; }

private:
    template <class Callback>
    tso_result begin(std::uint64_t tenant, std::uint32_t count, Timeout timeout, Callback callback) const {
        auto *kept = new Callback(std::move(callback));
        auto run = [](void *argument, tso_result result) noexcept {
            std::unique_ptr<Callback> owned(static_cast<Callback *>(argument));
            (*owned)(result);
        };
        tso_result begun = tso_reserve_async(handle(), tenant, count, milliseconds(timeout), run, kept);
        if (begun.status != TSO_OK) delete kept;
        return begun;
    }

    static std::uint32_t milliseconds(Timeout timeout) {
        return static_cast<std::uint32_t>(std::clamp(timeout, Timeout::zero(), Timeout{TSO_MAX_TIMEOUT_MS}).count());
    }

    // Callbacks use it while tso_close runs, by when a unique_ptr may already be null.
    tso_client *client_;
};

} // namespace tso

#endif
