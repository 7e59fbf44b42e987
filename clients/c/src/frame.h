/* The frames of docs/agent-protocol.md. */
#ifndef TSO_FRAME_H
#define TSO_FRAME_H

#include <string.h>

#include "tso.h"

#define FRAME_MAGIC "\x89TSO\r\n\r\n"
enum { FRAME_SIZE = 32, FRAME_MAGIC_SIZE = 8, FRAME_VERSION = 2 };
enum { FRAME_RESERVE = 1, FRAME_BOUNDS, FRAME_NEXT_ABOVE, FRAME_RECENT, FRAME_VALIDATE };

/* What a call asks for. */
struct request {
    uint8_t kind;
    uint32_t count; /* Only in FRAME_RESERVE. */
    uint64_t tenant, argument;
};

static inline bool frame_has_argument(uint8_t kind) { return kind >= FRAME_NEXT_ABOVE; }

struct answer {
    uint8_t kind;
    uint32_t count;
    uint64_t id, cluster;
    tso_result result;
};

static inline void frame_put(uint8_t *at, size_t bytes, uint64_t number) {
    for (size_t i = 0; i < bytes; i++) at[i] = (uint8_t)(number >> 8 * i);
}

static inline uint64_t frame_get(const uint8_t *at, size_t bytes) {
    uint64_t number = 0;
    for (size_t i = 0; i < bytes; i++) number |= (uint64_t)at[i] << 8 * i;
    return number;
}

static inline void frame_hello(uint8_t *frame, uint64_t cluster) {
    memset(frame, 0, FRAME_SIZE);
    memcpy(frame, FRAME_MAGIC, FRAME_MAGIC_SIZE);
    frame_put(frame + 8, 2, FRAME_VERSION);
    frame_put(frame + 16, 8, cluster);
}

static inline bool frame_has_magic(const uint8_t *frame) { return memcmp(frame, FRAME_MAGIC, FRAME_MAGIC_SIZE) == 0; }

static inline bool frame_is_welcome(const uint8_t *frame) {
    uint64_t version = frame_get(frame + 8, 2);
    return frame_has_magic(frame) && version >= 1 && version <= FRAME_VERSION;
}

static inline uint64_t frame_notice_cluster(const uint8_t *frame) { return frame_get(frame + 16, 8); }

static inline void frame_call(uint8_t *frame, uint64_t id, struct request request, uint32_t timeout_ms) {
    bool has_argument = frame_has_argument(request.kind);
    frame_put(frame, 4, request.kind);
    frame_put(frame + 4, 4, has_argument ? timeout_ms : request.count);
    frame_put(frame + 8, 8, id);
    frame_put(frame + 16, 8, request.tenant);
    frame_put(frame + 24, 8, has_argument ? request.argument : timeout_ms);
}

static inline struct answer frame_answer(const uint8_t *frame) {
    static const tso_status statuses[] = {
        TSO_PROTOCOL,  TSO_OK,       TSO_TIMED_OUT,     TSO_THROTTLED, TSO_UNAVAILABLE, TSO_UNKNOWN_TENANT,
        TSO_FORBIDDEN, TSO_REJECTED, TSO_WRONG_CLUSTER, TSO_INVALID,   TSO_UNSUPPORTED, TSO_AHEAD,
    };
    tso_status status = frame[1] < sizeof statuses / sizeof *statuses ? statuses[frame[1]] : TSO_OTHER;
    return (struct answer){
        .kind = frame[0],
        .count = frame_has_argument(frame[0]) ? 0 : (uint32_t)frame_get(frame + 4, 4),
        .id = frame_get(frame + 8, 8),
        .cluster = frame_get(frame + 24, 8),
        .result = {.status = status,
                   .retryable = frame[2] & 1,
                   .reason = frame[3],
                   .first = status == TSO_OK ? frame_get(frame + 16, 8) : 0,
                   .max = status == TSO_OK && frame[0] == FRAME_BOUNDS ? frame_get(frame + 24, 8) : 0},
    };
}

/* Returns whether a working agent can give this answer to a request. */
static inline bool frame_answers(struct answer answer, struct request request) {
    if (answer.kind != request.kind || answer.count != request.count) return false;
    if (answer.result.status != TSO_OK) return true;
    uint64_t first = answer.result.first;
    switch (request.kind) {
    case FRAME_RESERVE: return first != 0 && first <= UINT64_MAX - (request.count - 1);
    case FRAME_NEXT_ABOVE: return first > request.argument;
    case FRAME_RECENT: return first != 0;
    default: return true;
    }
}

#endif
