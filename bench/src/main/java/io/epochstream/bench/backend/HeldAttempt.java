package io.epochstream.bench.backend;

import io.epochstream.protocol.Epoch;

/** An undecided attempt, of which a reader holds the first {@code recordCount} records. */
public record HeldAttempt(String producer, Epoch epoch, long recordCount) {}
