package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The records of one group commit. The loop fills it, then hands it to the write executor. */
final class Block {
  final Segment segment;
  final long startPosition;
  private final List<LogRecord> records = new ArrayList<>();
  private final int alignmentBytes;
  private long nextRecordPosition;

  Block(Segment segment, long startPosition, int alignmentBytes) {
    this.segment = segment;
    this.startPosition = startPosition;
    this.alignmentBytes = alignmentBytes;
    this.nextRecordPosition = startPosition + Segment.BLOCK_HEADER_BYTES;
  }

  void addRecord(LogRecord record) {
    records.add(record);
    nextRecordPosition += record.getEncodedBytes();
  }

  boolean isFirstInSegment() {
    return startPosition == segment.basePosition + Segment.HEADER_BYTES;
  }

  long getNextRecordPosition() {
    return nextRecordPosition;
  }

  /** Passes the bytes of the header and the records to {@code output}, without the padding. */
  void encodeContents(Consumer<byte[]> output) {
    output.accept(
        segment.encodeBlockHeader(
            nextRecordPosition - startPosition - Segment.BLOCK_HEADER_BYTES, getPaddingBytes()));
    for (LogRecord record : records) {
      output.accept(record.encodeHeader(segment.salt));
      output.accept(record.payload());
    }
  }

  int getPaddingBytes() {
    return (int) (getEndPosition() - nextRecordPosition);
  }

  /** Includes the padding, which keeps a later write from touching a durable sector. */
  long getEndPosition() {
    return segment.basePosition
        + Disk.alignUp(nextRecordPosition - segment.basePosition, alignmentBytes);
  }
}
