package io.epochstream.protocol;

/** The committed records in {@code [fromOffset, toOffset)} of one incarnation of a stream. */
public record SeedRange(String stream, long incarnation, long fromOffset, long toOffset) {}
