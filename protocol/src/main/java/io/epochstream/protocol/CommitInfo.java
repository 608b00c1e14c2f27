package io.epochstream.protocol;

/**
 * One commit, without its records. A plain append has an empty producer and epoch [0, 0, 0].
 *
 * @param committedAtMs the shard's wall clock at the commit, or 0 if the row has no time
 */
public record CommitInfo(
    long offset, long recordCount, String producer, Epoch epoch, long committedAtMs) {
  public long getEndOffset() {
    return offset + recordCount;
  }
}
