package io.epochstream.protocol;

/**
 * Maps the attempts of a redirected generation into the stream that it continues.
 *
 * @param ownerProducer replaces {@link AttemptId#DEFAULT_PRODUCER}
 * @param producerPrefix precedes the name of every other producer
 * @param runOffset is added to the run of the default producer's epochs
 */
public record Redirection(String ownerProducer, String producerPrefix, long runOffset) {}
