package io.epochstream.client.tail;

import io.epochstream.protocol.Epoch;

/** Identifies an attempt within one incarnation of a stream. */
public record AttemptKey(String producer, Epoch epoch) {}
