package io.epochstream.testkit.history;

import io.epochstream.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;

/** Verifies delivered records, and summarizes them as runs of consecutive sequences. */
public final class RecordRanges implements RecordBatch.RecordVisitor {
  /** The writer of a record that fails verification. No attempt has this id. */
  public static final long CORRUPT_WRITER = 0;

  /** Consecutive records of one writer. */
  public record Range(long writer, int firstSequence, int recordCount) {}

  private final List<Range> finishedRanges = new ArrayList<>();
  private long writer;
  private int firstSequence;
  private int recordCount;

  public static RecordRanges of(RecordBatch records) {
    RecordRanges ranges = new RecordRanges();
    records.forEachRecord(ranges);
    return ranges;
  }

  @Override
  public void visitRecord(byte[] array, int offset, int length) {
    boolean intact = Payloads.isIntact(array, offset, length);
    long recordWriter = intact ? Payloads.decodeWriter(array, offset) : CORRUPT_WRITER;
    int sequence = intact ? Payloads.decodeSequence(array, offset) : 0;
    if (recordWriter != writer || sequence != firstSequence + recordCount) {
      if (recordCount > 0) {
        finishedRanges.add(new Range(writer, firstSequence, recordCount));
      }
      writer = recordWriter;
      firstSequence = sequence;
      recordCount = 0;
    }
    recordCount++;
  }

  List<Range> toList() {
    List<Range> ranges = new ArrayList<>(finishedRanges);
    if (recordCount > 0) {
      ranges.add(new Range(writer, firstSequence, recordCount));
    }
    return ranges;
  }
}
