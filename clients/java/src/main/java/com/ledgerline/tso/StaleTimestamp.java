package com.ledgerline.tso;

/**
 * A timestamp that the tenant was given earlier, perhaps for another caller. Never commit at it.
 *
 * @param forReading the timestamp
 */
public record StaleTimestamp(Timestamp forReading) {}
