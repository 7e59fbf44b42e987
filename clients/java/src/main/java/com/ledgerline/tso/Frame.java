package com.ledgerline.tso;

import com.ledgerline.tso.TsoException.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The frames of docs/agent-protocol.md. Each method moves its buffer's position past one frame. */
final class Frame {
    static final int SIZE = 32;
    private static final int FRAMES_PER_BUFFER = 512;
    private static final long MAGIC = 0x0a0d0a0d4f535489L;
    private static final int VERSION = 2;
    static final int RESERVE = 1;
    static final int BOUNDS = 2;
    static final int NEXT_ABOVE = 3;
    static final int RECENT = 4;
    static final int VALIDATE = 5;

    /** What a call asks for. Only RESERVE has a count. */
    record Request(int kind, long tenant, int count, long argument) {
        boolean hasArgument() {
            return kind >= NEXT_ABOVE;
        }

        /** Returns whether a working agent can give this answer. */
        boolean isAnsweredBy(Answer answer) {
            if (answer.kind() != kind || !hasArgument() && answer.count() != count) {
                return false;
            }
            long first = answer.first();
            return answer.failure() != null || switch (kind) {
                case RESERVE -> first != 0 && Long.compareUnsigned(first + count - 1, first) >= 0;
                case NEXT_ABOVE -> Long.compareUnsigned(first, argument) > 0;
                case RECENT -> first != 0;
                default -> true;
            };
        }
    }

    /** An answer. Its failure is null if it holds timestamps. */
    record Answer(int kind, Kind failure, boolean retryable, int reason, int count, long id, long first, long cluster) {
        /** Bounds have their maximum in place of the cluster. */
        long max() {
            return cluster;
        }
    }

    private Frame() {}

    static ByteBuffer newBuffer() {
        return ByteBuffer.allocateDirect(FRAMES_PER_BUFFER * SIZE).order(ByteOrder.LITTLE_ENDIAN);
    }

    static void putHello(ByteBuffer out, long cluster) {
        out.putLong(MAGIC).putLong(VERSION).putLong(cluster).putLong(0);
    }

    static boolean takeWelcome(ByteBuffer in) {
        int at = skip(in);
        int version = in.getShort(at + 8);
        return in.getLong(at) == MAGIC && version >= 1 && version <= VERSION;
    }

    static boolean isNotice(ByteBuffer in) {
        return in.getLong(in.position()) == MAGIC;
    }

    /** Returns the cluster that the notice names. */
    static long takeNotice(ByteBuffer in) {
        return in.getLong(skip(in) + 16);
    }

    static void putCall(ByteBuffer out, long id, Request request, int timeoutMillis) {
        out.putInt(request.kind()).putInt(request.hasArgument() ? timeoutMillis : request.count()).putLong(id);
        out.putLong(request.tenant()).putLong(request.hasArgument() ? request.argument() : timeoutMillis);
    }

    static Answer takeAnswer(ByteBuffer in) {
        int at = skip(in);
        return new Answer(in.get(at), failure(in.get(at + 1)), (in.get(at + 2) & 1) != 0,
                Byte.toUnsignedInt(in.get(at + 3)), in.getInt(at + 4), in.getLong(at + 8), in.getLong(at + 16),
                in.getLong(at + 24));
    }

    private static int skip(ByteBuffer in) {
        int at = in.position();
        in.position(at + SIZE);
        return at;
    }

    private static Kind failure(byte status) {
        return switch (status) {
            case 1 -> null;
            case 2 -> Kind.TIMED_OUT;
            case 3 -> Kind.THROTTLED;
            case 4 -> Kind.UNAVAILABLE;
            case 5 -> Kind.UNKNOWN_TENANT;
            case 6 -> Kind.FORBIDDEN;
            case 7 -> Kind.REJECTED;
            case 8 -> Kind.WRONG_CLUSTER;
            case 9 -> Kind.INVALID;
            case 10 -> Kind.UNSUPPORTED;
            case 11 -> Kind.AHEAD;
            case 0 -> Kind.PROTOCOL;
            default -> Kind.OTHER;
        };
    }
}
