package com.ledgerline.tso;

import java.util.List;

/** The failure of a call. */
public final class TsoException extends Exception {
    private static final long serialVersionUID = 1;

    /** Why a call gave no timestamp. Later releases may add kinds. */
    public enum Kind {
        /** The agent gave no timestamp in time. */
        TIMED_OUT(true, "no timestamp came in time"),
        /** The tenant is over its limit or its share. Pause before a retry. */
        THROTTLED(true, "the tenant is over its limit or its share"),
        /** The agent is full or stopping, or the tenant has long been stalled. */
        UNAVAILABLE(true, "the agent cannot keep the call"),
        /** The timeout passed with no connection to the agent. */
        NO_AGENT(true, "there is no connection to the agent"),
        /** The connection ended before the answer came. */
        DISCONNECTED(true, "the connection to the agent has ended"),
        /** The client has 65,536 calls under way. */
        TOO_MANY_CALLS(true, "too many calls are under way"),
        /** The tenant did not exist at some moment during the call. */
        UNKNOWN_TENANT(false, "there is no such tenant"),
        /** The agent's certificate does not cover the tenant. */
        FORBIDDEN(false, "the agent's certificate does not cover the tenant"),
        /** The agent's certificate is revoked or expired, or only one side uses TLS. */
        REJECTED(false, "the cluster rejects the agent; its log says why"),
        /** The agent serves another cluster than the client's. */
        WRONG_CLUSTER(false, "the agent serves another cluster; after a restore, make a new client"),
        /** The count is not from 1 to 65,536. */
        INVALID(false, "the count must be from 1 to 65536"),
        /** What listens at the socket does not speak the agent's protocol. */
        PROTOCOL(false, "the socket's listener does not speak this protocol; an agent of release 0.1.0 does not"),
        /** The client was closed. */
        CLOSED(false, "the client is closed"),
        /** The agent gave a status that is newer than this library. */
        OTHER(false, "the agent has refused, with a status that is newer than this library"),
        /** The tenant will not pass the value given to {@link Client#nextAbove} within the timeout. */
        AHEAD(false, "the tenant has not reached the value, and will not in the call's time"),
        /** The agent is too old for the call. */
        UNSUPPORTED(false, "the agent does not know this call; upgrade it");

        private final boolean retryable;
        private final String text;

        Kind(boolean retryable, String text) {
            this.retryable = retryable;
            this.text = text;
        }
    }

    /** By their numbers in docs/agent-protocol.md, from 1. */
    private static final List<String> REASONS = List.of(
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
            "the tenant's timestamps have gone back");

    /** What went wrong. */
    private final Kind kind;
    /** Whether the call may succeed later. */
    private final boolean retryable;

    TsoException(Kind kind) {
        this(kind, kind.retryable, 0, null);
    }

    TsoException(Kind kind, boolean retryable, int reason, Throwable cause) {
        super("tso: " + kind.text + detail(reason, cause), cause);
        this.kind = kind;
        this.retryable = retryable;
    }

    private static String detail(int reason, Throwable cause) {
        if (cause != null) {
            return ": " + cause.getMessage();
        }
        return reason >= 1 && reason <= REASONS.size() ? ": " + REASONS.get(reason - 1) : "";
    }

    /** {@return what went wrong} */
    public Kind kind() {
        return kind;
    }

    /** {@return whether the same call may succeed later without anybody's help} */
    public boolean isRetryable() {
        return retryable;
    }
}
