package io.epochstream.protocol;

/**
 * The next feed sequence to read for the streams with a hash in {@code [startHash, endHash)}.
 *
 * @param historyId that of the {@link FeedSegment} in which {@code sequence} is valid
 */
@InternalApi
public record FeedPosition(long startHash, long endHash, int historyId, long sequence) {
  public FeedPosition withRange(long newStartHash, long newEndHash) {
    return new FeedPosition(newStartHash, newEndHash, historyId, sequence);
  }

  public FeedPosition withSequence(long newSequence) {
    return new FeedPosition(startHash, endHash, historyId, newSequence);
  }
}
