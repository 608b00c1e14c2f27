package io.epochstream.storage.wal;

import java.util.ArrayList;
import java.util.List;

/** The records of one group commit. The loop fills it, then hands it to the write executor. */
final class Block {
  final Segment segment;
  final long startPosition;
  final List<LogRecord> records = new ArrayList<>();
  private long endPosition;

  Block(Segment segment, long startPosition) {
    this.segment = segment;
    this.startPosition = startPosition;
    this.endPosition = startPosition + Segment.BLOCK_HEADER_BYTES;
  }

  void addRecord(LogRecord record) {
    records.add(record);
    endPosition += record.getEncodedBytes();
  }

  boolean isFirstInSegment() {
    return startPosition == segment.basePosition + Segment.HEADER_BYTES;
  }

  long getEndPosition() {
    return endPosition;
  }
}
