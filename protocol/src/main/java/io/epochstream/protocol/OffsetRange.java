package io.epochstream.protocol;

/** The offsets in {@code [fromOffset, toOffset)}. */
public record OffsetRange(long fromOffset, long toOffset) {}
