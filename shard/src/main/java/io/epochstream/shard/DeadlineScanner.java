package io.epochstream.shard;

import io.epochstream.protocol.ReservedNames;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.store.Deadline;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Finds the streams whose deadline has passed in the store's deadline index, so that a cold stream
 * needs no timer. It handles one page at a time, and reads only when a deadline may be due.
 */
final class DeadlineScanner {
  private static final int PAGE_ROWS = 512;

  /** How far a scan looks for the next deadline. Further rows are mostly deleted before then. */
  private static final long LOOKAHEAD_MS = 5_000;

  private final AppliedState state;
  private final BlockingExecutor readExecutor;
  private final BiConsumer<String, Runnable> maintainer;

  /** A row is due this long after its deadline. If positive, only rescans start a scan. */
  private final long delayMs;

  /** All rows before this one are handled, except those that the writer has yet to report. */
  private Deadline cursor;

  /** The number of scans and maintenance runs in progress. */
  private int pendingCount;

  // The earliest postponed deadline, and the shard time at which the cursor returns to it.
  private long postponedDeadlineMs = Long.MAX_VALUE;
  private long rescanTimeMs = Long.MAX_VALUE;

  private long latestPostponedDeadlineMs = Long.MIN_VALUE;

  /** The first row of the last scan that was not due and may have a grace period. */
  private long upcomingDeadlineMs = Long.MAX_VALUE;

  /** {@code maintainer} runs a stream's maintenance, and calls back once it is applied. */
  DeadlineScanner(
      AppliedState state,
      BlockingExecutor readExecutor,
      long delayMs,
      BiConsumer<String, Runnable> maintainer) {
    this.state = state;
    this.readExecutor = readExecutor;
    this.maintainer = maintainer;
    this.delayMs = delayMs;
    cursor = new Deadline(delayMs == 0 ? 0 : Long.MAX_VALUE, "");
  }

  void runTick() {
    if (delayMs == 0) {
      state.writer.writeDeadlinesBefore(state.clock.getTimeMs() + ShardContext.TICK_MS);
    }
    scanIfDue();
  }

  /**
   * Handles the rows from {@code deadlineMs} on again, by the shard time {@code timeMs} plus {@link
   * #delayMs}.
   */
  void scheduleRescan(long deadlineMs, long timeMs) {
    postponedDeadlineMs = Math.min(postponedDeadlineMs, deadlineMs);
    rescanTimeMs = Math.min(rescanTimeMs, timeMs);
    latestPostponedDeadlineMs = Math.max(latestPostponedDeadlineMs, deadlineMs);
  }

  /** Returns whether a TTL may end before {@code timeMs}. Rows do not store a deadline's kind. */
  boolean hasDeadlineBefore(long timeMs) {
    return upcomingDeadlineMs < timeMs || state.writer.hasUnwrittenDeadlineBefore(timeMs);
  }

  private void scanIfDue() {
    if (pendingCount > 0) {
      return;
    }
    long writtenDeadlineMs =
        delayMs == 0 ? state.writer.pollEarliestWrittenDeadlineMs() : Long.MAX_VALUE;
    if (writtenDeadlineMs <= cursor.timeMs()) {
      cursor = new Deadline(writtenDeadlineMs, "");
    }
    long nowMs = state.clock.getTimeMs() - delayMs;
    if (rescanTimeMs <= nowMs) {
      if (postponedDeadlineMs <= cursor.timeMs()) {
        cursor = new Deadline(postponedDeadlineMs, "");
      }
      postponedDeadlineMs = Long.MAX_VALUE;
      rescanTimeMs = Long.MAX_VALUE;
    }
    Deadline from = cursor;
    if (from.timeMs() <= nowMs && (delayMs == 0 || from.timeMs() <= latestPostponedDeadlineMs)) {
      pendingCount++;
      long endMs = nowMs + LOOKAHEAD_MS + TtlGracePeriod.PROBE_LEAD_MS;
      readExecutor.submit(
          () -> Deadline.scan(state.context.store, state.route, from, endMs, PAGE_ROWS),
          page -> maintainStreams(page, nowMs));
    }
  }

  private void maintainStreams(List<Deadline> page, long nowMs) {
    List<Deadline> due = page.stream().takeWhile(deadline -> deadline.timeMs() <= nowMs).toList();
    boolean hasBacklog = due.size() == PAGE_ROWS;
    if (hasBacklog) {
      cursor = due.get(PAGE_ROWS - 1);
    } else {
      cursor =
          due.size() < page.size() && page.get(due.size()).timeMs() < nowMs + LOOKAHEAD_MS
              ? page.get(due.size())
              : new Deadline(nowMs + LOOKAHEAD_MS, "");
    }
    upcomingDeadlineMs =
        page.stream()
            .skip(due.size())
            .filter(deadline -> !deadline.streamName().startsWith(ReservedNames.PREFIX))
            .mapToLong(Deadline::timeMs)
            .findFirst()
            .orElse(page.size() == PAGE_ROWS ? page.get(PAGE_ROWS - 1).timeMs() : Long.MAX_VALUE);
    List<Deadline> owned =
        due.stream().filter(deadline -> deadline.belongsTo(state.route)).toList();
    pendingCount = owned.size();
    for (Deadline deadline : owned) {
      maintainer.accept(
          deadline.streamName(),
          () -> {
            pendingCount--;
            if (hasBacklog) {
              scanIfDue();
            }
          });
    }
  }
}
