/* The calls that are under way, by their IDs. A call lives in the slot that the low bits of its ID name. */
#ifndef TSO_CALLS_H
#define TSO_CALLS_H

#include <stdlib.h>

#include "frame.h"
#include "tso.h"

enum { FEWEST_SLOTS = 256 };

struct call {
    uint64_t id; /* 0 in an empty slot. */
    struct request request;
    int64_t deadline_ns;
    uint8_t reason; /* Why the agent has given up, if it has. */
    tso_callback callback;
    void *argument;
};

struct calls {
    struct call *slots;
    size_t size;      /* 0, or a power of two that is at least twice `used`. */
    size_t used;
    uint64_t last_id; /* It only rises, so no two calls of a client ever share an ID. */
};

static inline struct call *calls_slot(const struct calls *calls, uint64_t id) {
    return &calls->slots[id & (calls->size - 1)];
}

static inline struct call *calls_find(const struct calls *calls, uint64_t id) {
    return calls->used > 0 && id != 0 && calls_slot(calls, id)->id == id ? calls_slot(calls, id) : NULL;
}

/* No call moves to a lower slot, so a scan that is under way misses none. */
static inline bool calls_grow(struct calls *calls) {
    struct calls grown = *calls;
    grown.size = calls->size > 0 ? 2 * calls->size : FEWEST_SLOTS;
    grown.slots = calloc(grown.size, sizeof *grown.slots);
    if (!grown.slots) return false;
    for (size_t i = 0; i < calls->size; i++) {
        if (calls->slots[i].id != 0) *calls_slot(&grown, calls->slots[i].id) = calls->slots[i];
    }
    struct call *old = calls->slots;
    *calls = grown; /* Before the free, so that a child of a fork at any moment can free what it sees. */
    free(old);
    return true;
}

/* Gives a call the next ID whose slot is empty. */
static inline bool calls_add(struct calls *calls, struct call call) {
    if (calls->used == TSO_MAX_CALLS || (2 * calls->used == calls->size && !calls_grow(calls))) return false;
    do {
        call.id = ++calls->last_id;
    } while (calls_slot(calls, call.id)->id != 0);
    *calls_slot(calls, call.id) = call;
    calls->used++;
    return true;
}

static inline struct call calls_take(struct calls *calls, struct call *slot) {
    struct call call = *slot;
    slot->id = 0;
    calls->used--;
    return call;
}

#endif
