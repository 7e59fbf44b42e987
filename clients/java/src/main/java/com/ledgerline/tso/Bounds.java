package com.ledgerline.tso;

/**
 * Two timestamps that hold for all of a cluster's tenants.
 *
 * @param min below every timestamp that a call gets if it begins after these bounds were returned
 * @param max at or above every timestamp that any tenant had received when these bounds were asked for
 */
public record Bounds(Timestamp min, Timestamp max) {}
