package io.epochstream.testkit.history;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import java.util.Arrays;
import java.util.List;

/**
 * The attempts that fill a stream from offset 0 without a gap, and about which no later event can
 * add knowledge. Each takes 32 bytes and no object. {@link #restoreAttempt} rebuilds a model that
 * gives the same verdicts as the original.
 */
final class SettledAttempts {
  static final int NOT_FOUND = -1;

  private static final int WRITER_COLUMN = 0;
  private static final int EPOCH_COLUMN = 1;
  private static final int END_OFFSET_COLUMN = 2;
  private static final int COMPLETION_COLUMN = 3;
  private static final int COLUMN_COUNT = 4;

  private static final int ATTEMPT_BITS = 10;
  private static final int TASK_BITS = 30;
  private static final int RUN_BITS = Long.SIZE - TASK_BITS - ATTEMPT_BITS;
  private static final long OUTCOME_LOST = Long.MIN_VALUE;
  private static final long[] NO_ROWS = {};

  private long[] rows = NO_ROWS;
  private int rowCount;
  private int maxPredecessorCount;

  long getEndOffset() {
    return getStartOffset(rowCount);
  }

  int getMaxPredecessorCount() {
    return maxPredecessorCount;
  }

  /** Adds {@code attempt} if it is the stream's next one, is final and fits into a row. */
  boolean tryAddAttempt(AttemptModel attempt) {
    Epoch epoch = attempt.start.epoch();
    if (attempt.offset != getEndOffset()
        || !attempt.isFinal()
        || !attempt.start.producer().equals(AttemptId.DEFAULT_PRODUCER)
        || (epoch.run() >>> RUN_BITS
                | epoch.task() >>> TASK_BITS
                | epoch.attempt() >>> ATTEMPT_BITS)
            != 0) {
      return false;
    }
    int index = rowCount++ * COLUMN_COUNT;
    if (index == rows.length) {
      rows = Arrays.copyOf(rows, (rowCount + rowCount / 2) * COLUMN_COUNT);
    }
    rows[index + WRITER_COLUMN] = attempt.start.writer();
    rows[index + EPOCH_COLUMN] =
        (epoch.run() << TASK_BITS | epoch.task()) << ATTEMPT_BITS | epoch.attempt();
    rows[index + END_OFFSET_COLUMN] = attempt.offset + attempt.recordCount;
    rows[index + COMPLETION_COLUMN] = attempt.outcomeLost ? OUTCOME_LOST : attempt.completionNanos;
    maxPredecessorCount = attempt.maxPredecessorCount;
    return true;
  }

  /** Returns the row of {@code writer}, in logarithmic time if it contains {@code offsetHint}. */
  int findRow(long writer, long offsetHint) {
    int hintedRow = findRowAt(offsetHint);
    if (hintedRow != NOT_FOUND && getCell(hintedRow, WRITER_COLUMN) == writer) {
      return hintedRow;
    }
    int row = rowCount - 1;
    while (row != NOT_FOUND && getCell(row, WRITER_COLUMN) != writer) {
      row--;
    }
    return row;
  }

  /** Returns the last row that starts at or below {@code offset}. */
  int findRowAt(long offset) {
    int low = 0;
    int high = rowCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getStartOffset(middle) <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  AttemptModel restoreAttempt(int row, StreamModel stream) {
    long bits = getCell(row, EPOCH_COLUMN);
    Epoch epoch =
        new Epoch(
            bits >>> (TASK_BITS + ATTEMPT_BITS),
            (bits >>> ATTEMPT_BITS) & ((1 << TASK_BITS) - 1),
            bits & ((1 << ATTEMPT_BITS) - 1));
    AttemptModel attempt =
        new AttemptModel(
            new HistoryEvent.AttemptStarted(
                getCell(row, WRITER_COLUMN),
                stream.name,
                AttemptId.DEFAULT_PRODUCER,
                epoch,
                List.of(),
                0,
                false),
            stream);
    attempt.lastSentWrite = AttemptModel.PREPARE_WRITE;
    attempt.fence(Promise.FENCING);
    attempt.settled = true;
    attempt.completionIndex = row;
    attempt.completionNanos = getCell(row, COMPLETION_COLUMN);
    attempt.outcomeLost = attempt.completionNanos == OUTCOME_LOST;
    attempt.offset = getStartOffset(row);
    attempt.recordCount = (int) (getStartOffset(row + 1) - attempt.offset);
    return attempt;
  }

  private long getStartOffset(int row) {
    return row == 0 ? 0 : getCell(row - 1, END_OFFSET_COLUMN);
  }

  private long getCell(int row, int column) {
    return rows[row * COLUMN_COUNT + column];
  }
}
