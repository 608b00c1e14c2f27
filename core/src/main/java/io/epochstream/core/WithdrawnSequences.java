package io.epochstream.core;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable set of an undecided attempt's withdrawn sequences. It is divided into blocks, so
 * that a rollback decodes only those that it changes.
 */
final class WithdrawnSequences {
  static final WithdrawnSequences EMPTY = new WithdrawnSequences(List.of(SequenceRanges.EMPTY));

  private static final int BLOCK_RANGE_COUNT = 128;

  /** The heap size of a block without its encoded ranges. */
  private static final int BLOCK_BYTES = 64;

  /** In ascending order, and never empty. No two blocks have adjacent ranges. */
  private final List<SequenceRanges> blocks;

  private int rangeCount;
  private long sequenceCount;
  private long encodedBytes;

  /** The result of {@link #toRanges}, or null before its first call. */
  private @Nullable SequenceRanges ranges;

  private WithdrawnSequences(List<SequenceRanges> blocks) {
    this.blocks = blocks;
    for (SequenceRanges block : blocks) {
      rangeCount += block.getRangeCount();
      sequenceCount += block.getSequenceCount();
      encodedBytes += block.getSizeBytes();
    }
  }

  WithdrawnSequences computeUnion(SequenceRanges added) {
    List<SequenceRanges> result = new ArrayList<>(blocks.size() + 1);
    SequenceRanges.Cursor cursor = added.createCursor();
    // The changed ranges that are not in the result yet.
    SequenceRanges merged = SequenceRanges.EMPTY;
    for (int index = 0; index < blocks.size(); index++) {
      SequenceRanges block = blocks.get(index);
      boolean isLast = index == blocks.size() - 1;
      long maxFromSequence = isLast ? Epoch.MAX_COMPONENT : block.getEndSequence();
      if (merged.isEmpty() && cursor.getFromSequence() > maxFromSequence) {
        result.add(block);
        continue;
      }
      SequenceRanges.Builder overlapping = new SequenceRanges.Builder();
      for (; cursor.getFromSequence() <= maxFromSequence; cursor.advance()) {
        overlapping.addRange(cursor.getFromSequence(), cursor.getToSequence());
      }
      merged = merged.computeUnion(overlapping.build()).computeUnion(block);
      // A range that reaches the next block joins the two.
      if (isLast
          || merged.getEndSequence() < blocks.get(index + 1).createCursor().getFromSequence()) {
        addBlocks(result, merged);
        merged = SequenceRanges.EMPTY;
      }
    }
    return new WithdrawnSequences(result);
  }

  private static void addBlocks(List<SequenceRanges> result, SequenceRanges merged) {
    if (merged.getRangeCount() < 2 * BLOCK_RANGE_COUNT) {
      result.add(merged);
      return;
    }
    for (SequenceRanges.Cursor cursor = merged.createCursor(); cursor.hasRange(); ) {
      SequenceRanges.Builder block = new SequenceRanges.Builder();
      for (int count = 0; count < BLOCK_RANGE_COUNT && cursor.hasRange(); count++) {
        block.addRange(cursor.getFromSequence(), cursor.getToSequence());
        cursor.advance();
      }
      result.add(block.build());
    }
  }

  /** Returns the set in its stored form. The first call decodes every range. */
  SequenceRanges toRanges() {
    if (ranges == null) {
      SequenceRanges.Builder builder = new SequenceRanges.Builder();
      for (SequenceRanges block : blocks) {
        for (var cursor = block.createCursor(); cursor.hasRange(); cursor.advance()) {
          builder.addRange(cursor.getFromSequence(), cursor.getToSequence());
        }
      }
      ranges = builder.build();
    }
    return ranges;
  }

  int getRangeCount() {
    return rangeCount;
  }

  long getSequenceCount() {
    return sequenceCount;
  }

  /** Returns the highest sequence plus one, or 0 if the set is empty. */
  long getEndSequence() {
    return blocks.get(blocks.size() - 1).getEndSequence();
  }

  /** Returns the heap size, with the result of {@link #toRanges}. */
  long estimateBytes() {
    return 2 * encodedBytes + (long) BLOCK_BYTES * blocks.size();
  }
}
