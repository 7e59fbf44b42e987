package com.ledgerline.tso;

import java.time.Instant;

/**
 * Unix milliseconds shifted left by 18 bits, plus a counter. It is an unsigned number, and compares and prints as one.
 *
 * @param bits the 64 bits, which are negative as a {@code long} from 2<sup>63</sup> on
 */
public record Timestamp(long bits) implements Comparable<Timestamp> {
    /**
     * {@return the timestamp that has this text}
     *
     * @param text what {@link #toString} gives
     */
    public static Timestamp parse(String text) {
        return new Timestamp(Long.parseUnsignedLong(text));
    }

    /**
     * {@return a later timestamp of a range that begins with this one}
     *
     * @param offset its place in the range, from 0
     */
    public Timestamp plus(int offset) {
        return new Timestamp(bits + offset);
    }

    /** {@return the timestamp's millisecond} Only the order of timestamps is promised. */
    public Instant time() {
        return Instant.ofEpochMilli(bits >>> 18);
    }

    @Override
    public int compareTo(Timestamp other) {
        return Long.compareUnsigned(bits, other.bits);
    }

    @Override
    public String toString() {
        return Long.toUnsignedString(bits);
    }
}
