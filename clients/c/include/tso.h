/* A client of the timestamp oracle, through the Unix socket of `tso agent`.
 *
 * For any one tenant, no two calls ever get the same timestamp, and a call that begins after another has ended gets a
 * larger one. Keep one client for the whole process. Any number of threads may use it at once. */
#ifndef TSO_H
#define TSO_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#pragma GCC visibility push(default)

/* The most timestamps that one call can take. */
#define TSO_MAX_COUNT 65536u
/* The most calls that a client keeps at once. */
#define TSO_MAX_CALLS 65536u
/* The time in which a tenant is served again after a failure. */
#define TSO_DEFAULT_TIMEOUT_MS 10000u
/* A longer timeout is cut to this. */
#define TSO_MAX_TIMEOUT_MS 60000u

/* How a call ended. Later releases may add values. */
typedef enum tso_status {
    TSO_OK = 0,
    TSO_TIMED_OUT,      /* The agent gave no timestamp in time. */
    TSO_THROTTLED,      /* The tenant is over its limit or its share. Pause before a retry. */
    TSO_UNAVAILABLE,    /* The agent is full or stopping, or the tenant has long been stalled. */
    TSO_NO_AGENT,       /* The timeout passed with no connection to the agent. */
    TSO_DISCONNECTED,   /* The connection ended before the answer came. */
    TSO_TOO_MANY_CALLS, /* TSO_MAX_CALLS are under way, or memory has run out. */
    TSO_UNKNOWN_TENANT, /* The tenant did not exist at some moment during the call. */
    TSO_FORBIDDEN,      /* The agent's certificate does not cover the tenant. */
    TSO_REJECTED,       /* The agent's certificate is revoked or expired, or only one side uses TLS. */
    TSO_WRONG_CLUSTER,  /* The agent serves another cluster than the client's. */
    TSO_INVALID,        /* The count is not from 1 to TSO_MAX_COUNT. */
    TSO_PROTOCOL,       /* What listens at the socket does not speak the agent's protocol. */
    TSO_CLOSED,         /* The client was closed. */
    TSO_FORKED,         /* The client belongs to a parent process. Open another. */
    TSO_IN_CALLBACK,    /* A callback made a blocking call, which could never end. */
    TSO_OTHER,          /* The agent gave a status that is newer than this library. */
    TSO_AHEAD,          /* The tenant has not reached the value given to tso_next_above or tso_validate. */
    TSO_UNSUPPORTED     /* The agent is too old for the call. */
} tso_status;

typedef struct tso_result {
    tso_status status;
    bool retryable; /* The same call may succeed later without anybody's help. */
    uint8_t reason; /* What was in the agent's way, for tso_message. */
    int os_error;   /* With TSO_NO_AGENT, the errno of the last attempt to connect. */
    uint64_t first; /* With TSO_OK, the first timestamp. The others follow it. From tso_bounds, the minimum. */
    uint64_t max;   /* With TSO_OK from tso_bounds, the maximum. */
} tso_result;

/* A timestamp that the tenant was given earlier, perhaps for another caller. Never commit at it. */
typedef struct tso_stale_timestamp {
    uint64_t value;
} tso_stale_timestamp;

typedef struct tso_client tso_client;

/* A callback runs on the client's own thread, and holds up all other calls until it returns. So it must not block. It
 * may begin calls with tso_reserve_async, and may close the client. */
typedef void (*tso_callback)(void *argument, tso_result result);

/* Returns a client, or NULL with errno set. The agent need not be running yet: a call waits for it.
 *
 * `cluster` is the ID that `tso status` prints in hexadecimal. If it is 0, the client keeps to the cluster that gives
 * it its first timestamp or bounds. */
tso_client *tso_open(const char *socket_path, uint64_t cluster);

/* Ends the calls that are under way with TSO_CLOSED, waits for their callbacks, and frees the client. No other thread
 * may begin a call meanwhile or afterwards. In a child process it frees only the child's copy. */
void tso_close(tso_client *client);

/* Takes one timestamp, with the default timeout. */
tso_result tso_next(tso_client *client, uint64_t tenant);

/* Takes `count` consecutive timestamps. A timeout of 0 has passed already. */
tso_result tso_reserve(tso_client *client, uint64_t tenant, uint32_t count, uint32_t timeout_ms);

/* Begins a call, and does not wait. If the status is TSO_OK, `callback` runs exactly once, perhaps before this function
 * returns. Otherwise it never runs. */
tso_result tso_reserve_async(tso_client *client, uint64_t tenant, uint32_t count, uint32_t timeout_ms,
                             tso_callback callback, void *argument);

/* Gets two timestamps that hold for all tenants. A call that begins afterwards gets only values above `first`, and no
 * tenant had received one above `max` when this call began. */
tso_result tso_bounds(tso_client *client, uint32_t timeout_ms);

/* Takes one timestamp that is above `value`. It waits until the tenant's time has passed `value`, and never advances
 * the tenant. If that lies beyond the timeout, it fails at once with TSO_AHEAD. */
tso_result tso_next_above(tso_client *client, uint64_t tenant, uint64_t value, uint32_t timeout_ms);

/* Sets `*stale` to a timestamp for a stale read, or to 0 if it fails. That is at or above all that the tenant had
 * received `max_age_ms` before the call began. The agent asks the cluster only if it has none. `first` is always 0. */
tso_result tso_recent(tso_client *client, uint64_t tenant, uint64_t max_age_ms, uint32_t timeout_ms,
                      tso_stale_timestamp *stale);

/* Gives TSO_OK if `value` is safe to read at: no call that begins afterwards gets a timestamp at or below it. It gives
 * TSO_AHEAD if it is not. */
tso_result tso_validate(tso_client *client, uint64_t tenant, uint64_t value, uint32_t timeout_ms);

/* Returns a name such as "timed_out", for logs and metrics. */
const char *tso_status_name(tso_status status);

/* Describes a result in `buffer`, which it returns. The text is cut to fit; 256 bytes are enough. */
char *tso_message(tso_result result, char *buffer, size_t size);

/* Returns a timestamp's time, in milliseconds since 1970. Only the order of timestamps is promised. */
static inline uint64_t tso_unix_ms(uint64_t timestamp) { return timestamp >> 18; }

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif

#endif
