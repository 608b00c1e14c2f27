package io.epochstream.client;

import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.StreamInfo;

/**
 * Consecutive committed records.
 *
 * @param stream the stream's description at the time of the read
 * @param offset the offset of the first record
 */
public record RecordPage(StreamInfo stream, long offset, RecordBatch records) {
  public long getNextOffset() {
    return offset + records.getRecordCount();
  }

  /** Returns the position from which the next read or a reader continues. */
  public TailPosition getNextPosition() {
    return new TailPosition(stream.incarnation(), getNextOffset());
  }

  /** Returns whether no committed record followed this page at the time of the read. */
  public boolean isUpToDate() {
    return getNextOffset() == stream.nextOffset();
  }

  /** Returns whether the end marker follows this page. */
  public boolean isLast() {
    return isUpToDate() && stream.hasEnded();
  }
}
