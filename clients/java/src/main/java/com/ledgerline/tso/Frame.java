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
    private static final int RESERVE = 1;
    private static final int BOUNDS = 2;

    /** An answer. Its failure is null if it holds timestamps. */
    record Answer(boolean wellFormed, Kind failure, boolean retryable, int reason, int count, long id, long first,
            long cluster) {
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

    static void putCall(ByteBuffer out, long id, long tenant, int count, int timeoutMillis) {
        out.putInt(kind(count)).putInt(count).putLong(id).putLong(tenant).putInt(timeoutMillis).putInt(0);
    }

    static Answer takeAnswer(ByteBuffer in) {
        int at = skip(in);
        int count = in.getInt(at + 4);
        return new Answer(in.get(at) == kind(count), failure(in.get(at + 1)), (in.get(at + 2) & 1) != 0,
                Byte.toUnsignedInt(in.get(at + 3)), count, in.getLong(at + 8), in.getLong(at + 16),
                in.getLong(at + 24));
    }

    private static int kind(int count) {
        return count == 0 ? BOUNDS : RESERVE;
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
            case 0, 10 -> Kind.PROTOCOL;
            default -> Kind.OTHER;
        };
    }
}
