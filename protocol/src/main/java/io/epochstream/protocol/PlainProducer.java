package io.epochstream.protocol;

/**
 * The position of an idempotent producer of the Durable Streams protocol: one sequence number per
 * request.
 */
public record PlainProducer(String id, long epoch, long sequence) {}
