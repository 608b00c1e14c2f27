package io.epochstream.storage.wal;

/**
 * One entry of a Raft group's log. The log stores {@code kind} and {@code payload} uninterpreted.
 */
public record LogEntry(long index, long term, byte kind, byte[] payload) {}
