package io.epochstream.protocol;

/**
 * Identifies one execution of an attempt on one stream.
 *
 * @param writer a random id that separates two executions of one epoch
 */
public record AttemptId(String stream, String producer, Epoch epoch, String writer) {
  /** The producer that owns a stream. */
  public static final String DEFAULT_PRODUCER = "workflow";
}
