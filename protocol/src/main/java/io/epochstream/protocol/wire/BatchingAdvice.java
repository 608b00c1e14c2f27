package io.epochstream.protocol.wire;

/**
 * How much a node asks its clients to delay messages, so that they share packets.
 *
 * @param lingerMs how long an append may wait for later messages
 * @param frameIntervalMs the time after a frame before any other command starts the next one
 */
public record BatchingAdvice(int lingerMs, int frameIntervalMs) {
  /** The advice of a lightly loaded node, and of every new connection. */
  public static final BatchingAdvice NONE = new BatchingAdvice(0, 0);

  /** Returns this advice for a client that accepts a delay of at most {@code maxDelayMs}. */
  public BatchingAdvice limitDelay(int maxDelayMs) {
    return lingerMs <= maxDelayMs && frameIntervalMs <= maxDelayMs
        ? this
        : new BatchingAdvice(Math.min(lingerMs, maxDelayMs), Math.min(frameIntervalMs, maxDelayMs));
  }
}
