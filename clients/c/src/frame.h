/* The frames of docs/agent-protocol.md. */
#ifndef TSO_FRAME_H
#define TSO_FRAME_H

#include <string.h>

#include "tso.h"

#define FRAME_MAGIC "\x89TSO\r\n\r\n"
enum { FRAME_SIZE = 32, FRAME_MAGIC_SIZE = 8, FRAME_VERSION = 2, FRAME_RESERVE = 1, FRAME_BOUNDS = 2 };

/* A call for no values is one for bounds. */
static inline uint8_t frame_kind(uint32_t count) { return count == 0 ? FRAME_BOUNDS : FRAME_RESERVE; }

struct answer {
    bool well_formed; /* Its kind goes with its count. */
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

static inline void frame_call(uint8_t *frame, uint64_t id, uint64_t tenant, uint32_t count, uint32_t timeout_ms) {
    memset(frame, 0, FRAME_SIZE);
    frame[0] = frame_kind(count);
    frame_put(frame + 4, 4, count);
    frame_put(frame + 8, 8, id);
    frame_put(frame + 16, 8, tenant);
    frame_put(frame + 24, 4, timeout_ms);
}

static inline struct answer frame_answer(const uint8_t *frame) {
    static const tso_status statuses[] = {
        TSO_PROTOCOL,  TSO_OK,       TSO_TIMED_OUT,     TSO_THROTTLED, TSO_UNAVAILABLE, TSO_UNKNOWN_TENANT,
        TSO_FORBIDDEN, TSO_REJECTED, TSO_WRONG_CLUSTER, TSO_INVALID,   TSO_PROTOCOL,
    };
    tso_status status = frame[1] < sizeof statuses / sizeof *statuses ? statuses[frame[1]] : TSO_OTHER;
    uint32_t count = (uint32_t)frame_get(frame + 4, 4);
    return (struct answer){
        .well_formed = frame[0] == frame_kind(count),
        .count = count,
        .id = frame_get(frame + 8, 8),
        .cluster = frame_get(frame + 24, 8),
        .result = {.status = status,
                   .retryable = frame[2] & 1,
                   .reason = frame[3],
                   .first = status == TSO_OK ? frame_get(frame + 16, 8) : 0,
                   .max = status == TSO_OK && count == 0 ? frame_get(frame + 24, 8) : 0},
    };
}

#endif
