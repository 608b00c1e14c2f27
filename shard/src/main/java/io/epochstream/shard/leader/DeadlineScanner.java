package io.epochstream.shard.leader;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.ShardContext;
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

  // The earliest deadline to which the cursor must return, and the latest that it must reach.
  private long postponedDeadlineMs = Long.MAX_VALUE;
  private long latestPostponedDeadlineMs = Long.MIN_VALUE;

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

  /** Handles the rows at {@code deadlineMs} once {@link #delayMs} has passed after it. */
  void scheduleRescan(long deadlineMs) {
    postponedDeadlineMs = Math.min(postponedDeadlineMs, deadlineMs);
    latestPostponedDeadlineMs = Math.max(latestPostponedDeadlineMs, deadlineMs);
  }

  private void scanIfDue() {
    if (pendingCount > 0) {
      return;
    }
    long restartMs =
        delayMs == 0 ? state.writer.pollEarliestWrittenDeadlineMs() : postponedDeadlineMs;
    postponedDeadlineMs = Long.MAX_VALUE;
    if (restartMs <= cursor.timeMs()) {
      cursor = new Deadline(restartMs, "");
    }
    long nowMs = state.clock.getTimeMs() - delayMs;
    Deadline from = cursor;
    if (from.timeMs() <= nowMs && (delayMs == 0 || from.timeMs() <= latestPostponedDeadlineMs)) {
      pendingCount++;
      long endMs = nowMs + LOOKAHEAD_MS;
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
          due.size() < page.size() ? page.get(due.size()) : new Deadline(nowMs + LOOKAHEAD_MS, "");
    }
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
