package io.epochstream.protocol;

/**
 * An undecided attempt.
 *
 * @param reference the opaque text given at {@code open}, or empty
 * @param recordCount the number of staged records that no rollback has withdrawn
 * @param idleMs the time since the attempt's last accepted write
 */
public record AttemptInfo(
    AttemptId id,
    boolean prepared,
    String reference,
    long startedAtMs,
    long recordCount,
    long idleMs) {}
