/* The words for results. */
#undef _GNU_SOURCE /* It has another strerror_r. */
#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <string.h>

#include "tso.h"

static const struct {
    const char *name, *text;
} statuses[] = {
    [TSO_OK] = {"ok", "ok"},
    [TSO_TIMED_OUT] = {"timed_out", "no timestamp came in time"},
    [TSO_THROTTLED] = {"throttled", "the tenant is over its limit or its share"},
    [TSO_UNAVAILABLE] = {"unavailable", "the agent cannot keep the call"},
    [TSO_NO_AGENT] = {"no_agent", "there is no connection to the agent"},
    [TSO_DISCONNECTED] = {"disconnected", "the connection to the agent has ended"},
    [TSO_TOO_MANY_CALLS] = {"too_many_calls", "too many calls are under way"},
    [TSO_UNKNOWN_TENANT] = {"unknown_tenant", "there is no such tenant"},
    [TSO_FORBIDDEN] = {"forbidden", "the agent's certificate does not cover the tenant"},
    [TSO_REJECTED] = {"rejected", "the cluster rejects the agent; its log says why"},
    [TSO_WRONG_CLUSTER] = {"wrong_cluster", "the agent serves another cluster; after a restore, make a new client"},
    [TSO_INVALID] = {"invalid", "the count must be from 1 to 65536"},
    [TSO_PROTOCOL] = {"protocol",
                      "the socket's listener does not speak this protocol; an agent of release 0.1.0 does not"},
    [TSO_CLOSED] = {"closed", "the client is closed"},
    [TSO_FORKED] = {"forked", "the client belongs to a parent process; make a new one"},
    [TSO_IN_CALLBACK] = {"in_callback", "a callback cannot make a blocking call"},
    [TSO_OTHER] = {"other", "the agent has refused, with a status that is newer than this library"},
    [TSO_AHEAD] = {"ahead", "the tenant has not reached the value, and will not in the call's time"},
    [TSO_UNSUPPORTED] = {"unsupported", "the agent does not know this call; upgrade it"},
};

/* By their numbers in docs/agent-protocol.md. */
static const char *const reasons[] = {
    "",
    "the primary holds no lease",
    "the group is between primaries",
    "the tenant is being transferred",
    "the group has reached its ceiling",
    "this process is catching up",
    "the store cannot be consulted",
    "this process is overloaded",
    "the tenant's advance was interrupted, and the store has yet to finish it",
    "the store has not confirmed the primary's lease",
    "the primary has not answered",
    "the tenant has taken its share of its group's values",
    "the tenant is over the limit that an operator has set",
    "the request's milestone is not signed by this cluster",
    "the cluster's upgrade has not been finalized",
    "a limited tenant is served only once replies are known to reach its client",
    "the tenant's timestamps have gone back",
};

static tso_status known(tso_status status) {
    return (unsigned)status < sizeof statuses / sizeof *statuses ? status : TSO_OTHER;
}

const char *tso_status_name(tso_status status) { return statuses[known(status)].name; }

char *tso_message(tso_result result, char *buffer, size_t size) {
    char os_text[128];
    const char *cause = result.reason < sizeof reasons / sizeof *reasons ? reasons[result.reason] : "";
    if (result.os_error != 0 && strerror_r(result.os_error, os_text, sizeof os_text) == 0) cause = os_text;
    snprintf(buffer, size, "tso: %s%s%s", statuses[known(result.status)].text, *cause ? ": " : "", cause);
    return buffer;
}
