package io.epochstream.shard.store;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;

/** Removes the withdrawn sequences from one attempt's stored records, which it gets in order. */
public final class RollbackFilter {
  private final SequenceRanges.Cursor withdrawn;
  private long sequence;

  public RollbackFilter(SequenceRanges withdrawn) {
    this.withdrawn = withdrawn.createCursor();
  }

  /** Returns a copy of the remaining {@code records}, which start at {@code firstSequence}. */
  public RecordBatch filterRecords(long firstSequence, RecordBatch records) {
    RecordBatch.Builder remaining = new RecordBatch.Builder();
    sequence = firstSequence;
    records.forEachRecord(
        (array, offset, length) -> {
          while (withdrawn.getToSequence() <= sequence) {
            withdrawn.advance();
          }
          if (sequence++ < withdrawn.getFromSequence()) {
            remaining.addRecord(array, offset, length);
          }
        });
    return remaining.build();
  }
}
