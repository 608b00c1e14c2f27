package io.epochstream.protocol.wire;

/**
 * How much a node asks its clients to delay messages, so that they share packets.
 *
 * @param lingerMs how long an append may wait for later messages
 * @param frameIntervalMs the time after a frame before any other command starts the next one
 * @param mergeWindowMs how long an append may wait for later records of its attempt, even while
 *     other messages are sent. It includes the linger, and has no effect unless it exceeds that
 */
public record BatchingAdvice(int lingerMs, int frameIntervalMs, int mergeWindowMs) {
  /** The advice of a lightly loaded node, and of every new connection. */
  public static final BatchingAdvice NONE = new BatchingAdvice(0, 0, 0);

  /** Returns this advice for a client that accepts a delay of at most {@code maxDelayMs}. */
  public BatchingAdvice limitDelay(int maxDelayMs) {
    return lingerMs <= maxDelayMs && frameIntervalMs <= maxDelayMs && mergeWindowMs <= maxDelayMs
        ? this
        : new BatchingAdvice(
            Math.min(lingerMs, maxDelayMs),
            Math.min(frameIntervalMs, maxDelayMs),
            Math.min(mergeWindowMs, maxDelayMs));
  }
}
