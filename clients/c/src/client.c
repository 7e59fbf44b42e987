/* A client has one connection and one thread. The thread connects, reads answers and ends the calls whose deadlines
 * pass. Nothing blocks but its poll, so a stopped agent delays no deadline.
 *
 * While the thread sleeps, a caller writes its own call, which spares a lone call a switch of threads. While it is
 * awake, or callers that it has woken have yet to run, calls gather, and are written together. That spares the agent
 * and the cluster many small requests. See journal/decisions/libraries.md. */
#define _GNU_SOURCE

#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#include "calls.h"
#include "frame.h"

#define MILLISECOND_NS INT64_C(1000000)
#define NEVER INT64_MAX
/* The least time between two attempts to connect. */
#define DIAL_PAUSE_NS (20 * MILLISECOND_NS)
/* The agent is told to give up a sixteenth early, and at most this much, so that its reason arrives in time. */
#define REASON_MARGIN_NS (10 * MILLISECOND_NS)
/* The longest that calls gather, if a woken caller is slow to run. */
#define GATHER_LIMIT_NS MILLISECOND_NS

enum { BUFFER_SIZE = 512 * FRAME_SIZE };
/* Waking dozens of callers one after another takes longer than their calls did. So each wakes this many more. The
 * thread goes on waking too, so that none depends on a caller that is slow to run. */
enum { WAKES_PER_CALLER = 2 };

/* A blocking call. */
struct waiter {
    sem_t ended;
    tso_result result;
    struct waiter *next; /* In the client's `unwoken`. */
};

struct tso_client {
    struct sockaddr_un address;
    pid_t *process; /* See `note_process`. */
    pthread_t thread;
    int alarm; /* An eventfd that wakes the thread. */

    pthread_mutex_t lock;
    struct calls calls;
    uint64_t last_written; /* No call up to this ID is still to be put in `output`. */
    int64_t earliest_ns;   /* No deadline is before this. */
    int socket;            /* -1 while there is no connection. Only the thread changes it. */
    bool asleep;           /* The thread will do nothing before `earliest_ns`, unless it is woken or can read. */
    bool closing;
    bool writing; /* Somebody is using `socket` and `output` without the lock. */
    size_t woken; /* Blocking calls that have ended, and whose threads have yet to run. */
    struct waiter *unwoken, *last_unwoken; /* Those of them that nobody has begun to wake, oldest first. */
    int64_t gather_until_ns; /* Nothing is written before this. It is 0 unless calls are gathering. */
    pthread_cond_t released; /* Tells the thread that `writing` or `woken` has fallen. */
    size_t output_from, output_to;
    uint8_t output[BUFFER_SIZE];

    /* The rest is the thread's own. */
    uint64_t cluster;
    int64_t next_dial_ns;
    int dial_error;
    bool welcomed;
    uint64_t written_before; /* `last_written` when the connection was made. */
    bool frees_itself; /* A callback has closed the client. */
    size_t input_size;
    uint8_t input[BUFFER_SIZE];
};

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * 1000 * MILLISECOND_NS + now.tv_nsec;
}

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }

static int64_t ceiling_ms(int64_t ns) { return (ns + MILLISECOND_NS - 1) / MILLISECOND_NS; }

static tso_result failure(tso_status status) {
    bool retryable = status == TSO_TIMED_OUT || status == TSO_NO_AGENT || status == TSO_DISCONNECTED ||
                     status == TSO_TOO_MANY_CALLS;
    return (tso_result){.status = status, .retryable = retryable};
}

/* The callback of a blocking call. */
static void keep_result(void *waiter, tso_result result) { ((struct waiter *)waiter)->result = result; }

/* The functions from here to `run` are called with the lock held. Those that write, read or end a call release it for
 * a while. */

static void wake(tso_client *c) {
    if (c->asleep) eventfd_write(c->alarm, 1);
    c->asleep = false;
}

static bool can_write(const tso_client *c) {
    return c->socket >= 0 && !c->writing && c->gather_until_ns == 0 &&
           (c->output_from < c->output_to || c->last_written < c->calls.last_id);
}

static void fill_output(tso_client *c) {
    if (c->output_from == c->output_to) c->output_from = c->output_to = 0;
    int64_t now = now_ns();
    while (c->last_written < c->calls.last_id && c->output_to < BUFFER_SIZE) {
        const struct call *call = calls_find(&c->calls, ++c->last_written);
        if (!call || call->deadline_ns <= now) continue;
        int64_t left_ns = call->deadline_ns - now;
        int64_t timeout_ms = ceiling_ms(left_ns - least(left_ns / 16, REASON_MARGIN_NS));
        frame_call(c->output + c->output_to, call->id, call->request, (uint32_t)timeout_ms);
        c->output_to += FRAME_SIZE;
    }
}

static void write_calls(tso_client *c) {
    fill_output(c);
    c->writing = true;
    pthread_mutex_unlock(&c->lock);
    ssize_t sent = send(c->socket, c->output + c->output_from, c->output_to - c->output_from, MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN && errno != EINTR) shutdown(c->socket, SHUT_RDWR); /* The thread reads the end. */
    pthread_mutex_lock(&c->lock);
    c->output_from += sent > 0 ? (size_t)sent : 0;
    c->writing = false;
    pthread_cond_signal(&c->released);
}

/* A caller writes once at most, and leaves the rest to the thread. */
static void offer_to_write(tso_client *c) {
    if (c->asleep && can_write(c)) write_calls(c);
    if (can_write(c)) wake(c);
}

static void add_unwoken(tso_client *c, struct waiter *waiter) {
    if (c->woken++ == 0) c->gather_until_ns = now_ns() + GATHER_LIMIT_NS;
    waiter->next = NULL;
    *(c->unwoken ? &c->last_unwoken->next : &c->unwoken) = waiter;
    c->last_unwoken = waiter;
}

/* It does not take the lock again, since the client may have been freed by then. */
static void unlock_and_wake_callers(tso_client *c) {
    struct waiter *taken[WAKES_PER_CALLER];
    size_t count = 0;
    for (; count < WAKES_PER_CALLER && c->unwoken; c->unwoken = c->unwoken->next) taken[count++] = c->unwoken;
    pthread_mutex_unlock(&c->lock);
    for (size_t i = 0; i < count; i++) sem_post(&taken[i]->ended);
}

static void wake_all_callers(tso_client *c) {
    while (c->unwoken) {
        unlock_and_wake_callers(c);
        pthread_mutex_lock(&c->lock);
    }
}

static void end_call(tso_client *c, struct call *slot, tso_result result) {
    struct call call = calls_take(&c->calls, slot);
    if (call.callback == keep_result) {
        keep_result(call.argument, result);
        add_unwoken(c, call.argument);
        return;
    }
    wake_all_callers(c); /* They must not wait for the program's code. */
    pthread_mutex_unlock(&c->lock);
    call.callback(call.argument, result);
    pthread_mutex_lock(&c->lock);
}

static void end_calls_up_to(tso_client *c, uint64_t last_id, tso_status why) {
    for (size_t i = 0; i < c->calls.size; i++) {
        struct call *call = &c->calls.slots[i];
        if (call->id != 0 && call->id <= last_id) end_call(c, call, failure(why));
    }
}

static void end_late_calls(tso_client *c) {
    int64_t now = now_ns();
    if (now < c->earliest_ns) return;
    c->earliest_ns = NEVER;
    for (size_t i = 0; i < c->calls.size; i++) {
        struct call *call = &c->calls.slots[i];
        if (call->id == 0) continue;
        if (now < call->deadline_ns) {
            c->earliest_ns = least(c->earliest_ns, call->deadline_ns);
            continue;
        }
        tso_result result = failure(c->socket < 0 ? TSO_NO_AGENT : TSO_TIMED_OUT);
        result.reason = call->reason;
        result.os_error = c->dial_error;
        end_call(c, call, result);
    }
}

static void dial(tso_client *c) {
    c->next_dial_ns = now_ns() + DIAL_PAUSE_NS;
    int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (fd < 0 || connect(fd, (const struct sockaddr *)&c->address, sizeof c->address) < 0) {
        c->dial_error = errno;
        if (fd >= 0) close(fd);
        return;
    }
    c->socket = fd;
    c->dial_error = 0;
    c->welcomed = false;
    c->written_before = c->last_written;
    c->input_size = c->output_from = 0;
    c->output_to = FRAME_SIZE;
    frame_hello(c->output, c->cluster);
}

/* Calls that have not been written wait for the next connection. So do those of one that ends before its welcome: a
 * dying agent's socket still takes connections for a moment. */
static void disconnect(tso_client *c, tso_status why) {
    while (c->writing) pthread_cond_wait(&c->released, &c->lock);
    int fd = c->socket;
    c->socket = -1;
    shutdown(fd, SHUT_RDWR); /* A child process may hold a copy. */
    close(fd);
    if (why == TSO_DISCONNECTED && !c->welcomed) c->last_written = c->written_before;
    end_calls_up_to(c, c->last_written, why);
}

/* Binds the client to a cluster, unless it is bound to another, and returns whether it is bound to this one. */
static bool keep_to(tso_client *c, uint64_t cluster) {
    if (c->cluster == 0) c->cluster = cluster;
    return c->cluster == cluster;
}

/* Returns false if the answer cannot have come from a working agent. */
static bool take_answer(tso_client *c, struct answer answer) {
    if (answer.id == 0 || answer.id > c->last_written) return false;
    struct call *call = calls_find(&c->calls, answer.id);
    if (!call) return true; /* It is late. */
    if (!frame_answers(answer, call->request)) return false;
    if (answer.result.status == TSO_OK && answer.kind != FRAME_BOUNDS && !keep_to(c, answer.cluster)) {
        answer.result = failure(TSO_WRONG_CLUSTER);
    }
    if (answer.result.status == TSO_TIMED_OUT && call->deadline_ns - now_ns() <= REASON_MARGIN_NS) {
        call->reason = answer.result.reason; /* No call times out before its deadline. */
    } else {
        end_call(c, call, answer.result);
    }
    return true;
}

/* Returns false if the frame cannot have come from a working agent. */
static bool take_frame(tso_client *c, const uint8_t *frame) {
    if (!c->welcomed) return frame_is_welcome(frame);
    return frame_has_magic(frame) ? keep_to(c, frame_notice_cluster(frame)) : take_answer(c, frame_answer(frame));
}

static void read_answers(tso_client *c) {
    pthread_mutex_unlock(&c->lock);
    ssize_t got = recv(c->socket, c->input + c->input_size, BUFFER_SIZE - c->input_size, 0);
    bool ended = got == 0 || (got < 0 && errno != EAGAIN && errno != EINTR);
    pthread_mutex_lock(&c->lock);
    if (ended) disconnect(c, TSO_DISCONNECTED);
    if (got <= 0) return;

    const uint8_t *frame = c->input;
    for (c->input_size += (size_t)got; c->input_size >= FRAME_SIZE; c->input_size -= FRAME_SIZE, frame += FRAME_SIZE) {
        if (!take_frame(c, frame)) {
            disconnect(c, TSO_PROTOCOL);
            return;
        }
        c->welcomed = true;
    }
    memmove(c->input, frame, c->input_size);
}

static bool wants_connection(const tso_client *c) { return c->socket < 0 && c->calls.used > 0; }

/* Sleeps until there is work, and returns whether that includes reading. */
static bool await_work(tso_client *c) {
    struct pollfd waits[] = {
        {.fd = c->alarm, .events = POLLIN},
        {.fd = c->socket, .events = can_write(c) ? POLLIN | POLLOUT : POLLIN},
    };
    int64_t until_ns = least(c->earliest_ns, wants_connection(c) ? c->next_dial_ns : NEVER);
    if (c->gather_until_ns != 0) until_ns = least(until_ns, c->gather_until_ns);
    int64_t timeout_ms = until_ns == NEVER ? -1 : ceiling_ms(until_ns - least(until_ns, now_ns()));
    c->asleep = true;
    pthread_mutex_unlock(&c->lock);
    poll(waits, 2, (int)timeout_ms);
    eventfd_t ignored;
    if (waits[0].revents != 0) eventfd_read(c->alarm, &ignored);
    pthread_mutex_lock(&c->lock);
    c->asleep = false;
    return (waits[1].revents & ~POLLOUT) != 0;
}

/* Returns this process's ID, in memory that every child gets as zeros: a child in a new PID namespace can have its
 * parent's ID. */
static pid_t *note_process(void) {
    pid_t *process = mmap(NULL, sizeof *process, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (process == MAP_FAILED) return NULL;
    madvise(process, sizeof *process, MADV_WIPEONFORK); /* It is only advice: the IDs are compared all the same. */
    *process = getpid();
    return process;
}

static bool is_inherited(const tso_client *c) { return *c->process != getpid(); }

/* A child process may call this too, and there the lock can be in any state. */
static void free_client(tso_client *c) {
    if (c->socket >= 0) close(c->socket);
    close(c->alarm);
    if (c->process) munmap(c->process, sizeof *c->process);
    free(c->calls.slots);
    free(c);
}

static void *run(void *client) {
    tso_client *c = client;
    pthread_mutex_lock(&c->lock);
    while (!c->closing) {
        if (await_work(c)) read_answers(c);
        end_late_calls(c);
        wake_all_callers(c);
        if (wants_connection(c) && now_ns() >= c->next_dial_ns) dial(c);
        if (now_ns() >= c->gather_until_ns) c->gather_until_ns = 0;
        if (can_write(c)) write_calls(c);
    }
    if (c->socket >= 0) disconnect(c, TSO_CLOSED);
    end_calls_up_to(c, UINT64_MAX, TSO_CLOSED);
    wake_all_callers(c);
    while (c->woken > 0) pthread_cond_wait(&c->released, &c->lock);
    pthread_mutex_unlock(&c->lock);
    if (c->frees_itself) free_client(c);
    return NULL;
}

/* The thread blocks every signal, so that the program's handlers run on its own threads. */
static int start_thread(tso_client *c) {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&c->thread, NULL, run, c);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return error;
}

tso_client *tso_open(const char *socket_path, uint64_t cluster) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    const char scheme[] = "unix:"; /* As in the agent's --listen. */
    if (socket_path && strncmp(socket_path, scheme, strlen(scheme)) == 0) socket_path += strlen(scheme);
    size_t length = socket_path ? strlen(socket_path) : 0;
    if (length == 0 || length >= sizeof address.sun_path) {
        errno = length == 0 ? EINVAL : ENAMETOOLONG;
        return NULL;
    }
    memcpy(address.sun_path, socket_path, length);

    tso_client *c = calloc(1, sizeof *c);
    if (!c) return NULL;
    c->address = address;
    c->cluster = cluster;
    c->process = note_process();
    c->earliest_ns = NEVER;
    c->socket = -1;
    pthread_mutex_init(&c->lock, NULL);
    pthread_cond_init(&c->released, NULL);
    c->alarm = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
    int error = !c->process || c->alarm < 0 ? errno : start_thread(c);
    if (error != 0) {
        free_client(c);
        errno = error;
        return NULL;
    }
    return c;
}

void tso_close(tso_client *c) {
    if (!c) return;
    if (!is_inherited(c)) {
        pthread_mutex_lock(&c->lock);
        c->closing = true;
        wake(c);
        pthread_mutex_unlock(&c->lock);
        if (pthread_equal(pthread_self(), c->thread)) {
            c->frees_itself = true;
            pthread_detach(c->thread);
            return;
        }
        pthread_join(c->thread, NULL);
    }
    free_client(c);
}

/* Called with the lock held. */
static tso_status begin_call(tso_client *c, struct call call) {
    if (c->closing) return TSO_CLOSED;
    if (!calls_add(&c->calls, call)) return TSO_TOO_MANY_CALLS;
    bool is_earliest = call.deadline_ns < c->earliest_ns;
    if (is_earliest) c->earliest_ns = call.deadline_ns;
    if (is_earliest || c->socket < 0) wake(c);
    offer_to_write(c);
    return TSO_OK;
}

/* A thread that was cancelled within the library would leave it locked, or leave it a pointer into a dead stack. */
static int defer_cancellation(void) {
    int before;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before);
    return before;
}

static tso_result call_async(tso_client *c, struct call call, uint32_t timeout_ms) {
    /* A child would write IDs that its parent also uses, on the parent's connection. */
    if (is_inherited(c)) return failure(TSO_FORKED);
    uint32_t count = call.request.count;
    if (call.request.kind == FRAME_RESERVE && (count == 0 || count > TSO_MAX_COUNT)) return failure(TSO_INVALID);
    if (timeout_ms == 0) return failure(TSO_TIMED_OUT);
    call.deadline_ns = now_ns() + least(timeout_ms, TSO_MAX_TIMEOUT_MS) * MILLISECOND_NS;

    int cancellation = defer_cancellation();
    pthread_mutex_lock(&c->lock);
    tso_status status = begin_call(c, call);
    pthread_mutex_unlock(&c->lock);
    pthread_setcancelstate(cancellation, &cancellation);
    return failure(status);
}

static tso_result call_and_wait(tso_client *c, struct request request, uint32_t timeout_ms) {
    if (pthread_equal(pthread_self(), c->thread) && !is_inherited(c)) return failure(TSO_IN_CALLBACK);
    int cancellation = defer_cancellation();
    struct waiter waiter;
    sem_init(&waiter.ended, 0, 0);
    struct call call = {.request = request, .callback = keep_result, .argument = &waiter};
    tso_result result = call_async(c, call, timeout_ms);
    if (result.status == TSO_OK) {
        while (sem_wait(&waiter.ended) < 0) continue; /* A signal has interrupted it. */
        result = waiter.result;
        pthread_mutex_lock(&c->lock);
        if (--c->woken == 0) {
            c->gather_until_ns = 0;
            pthread_cond_signal(&c->released);
        }
        offer_to_write(c);
        unlock_and_wake_callers(c);
    }
    sem_destroy(&waiter.ended);
    pthread_setcancelstate(cancellation, &cancellation);
    return result;
}

tso_result tso_reserve_async(tso_client *c, uint64_t tenant, uint32_t count, uint32_t timeout_ms, tso_callback callback,
                             void *argument) {
    struct call call = {.request = {FRAME_RESERVE, count, tenant, 0}, .callback = callback, .argument = argument};
    return call_async(c, call, timeout_ms);
}

tso_result tso_reserve(tso_client *c, uint64_t tenant, uint32_t count, uint32_t timeout_ms) {
    return call_and_wait(c, (struct request){FRAME_RESERVE, count, tenant, 0}, timeout_ms);
}

tso_result tso_bounds(tso_client *c, uint32_t timeout_ms) {
    return call_and_wait(c, (struct request){.kind = FRAME_BOUNDS}, timeout_ms);
}

tso_result tso_next_above(tso_client *c, uint64_t tenant, uint64_t value, uint32_t timeout_ms) {
    return call_and_wait(c, (struct request){FRAME_NEXT_ABOVE, 0, tenant, value}, timeout_ms);
}

tso_result tso_recent(tso_client *c, uint64_t tenant, uint64_t max_age_ms, uint32_t timeout_ms,
                      tso_stale_timestamp *stale) {
    tso_result result = call_and_wait(c, (struct request){FRAME_RECENT, 0, tenant, max_age_ms}, timeout_ms);
    stale->value = result.first;
    result.first = 0;
    return result;
}

tso_result tso_validate(tso_client *c, uint64_t tenant, uint64_t value, uint32_t timeout_ms) {
    return call_and_wait(c, (struct request){FRAME_VALIDATE, 0, tenant, value}, timeout_ms);
}

tso_result tso_next(tso_client *c, uint64_t tenant) { return tso_reserve(c, tenant, 1, TSO_DEFAULT_TIMEOUT_MS); }
