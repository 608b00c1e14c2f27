package io.epochstream.storage.wal;

import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.LoadMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Decides when the next group commit starts. Owned by the loop.
 *
 * <p>A <em>round</em> lets every group append what it has collected, and then syncs the log. Its
 * fsync, thread wake-ups and peer packets cost the same for one record as for a thousand, so a busy
 * log keeps a minimum interval between rounds. The interval is zero under a light load. See
 * journal/group-commit-pacing.md.
 */
final class CommitPacer {
  private static final long SAMPLE_NANOS = LoadMeter.WINDOW_NANOS;

  /** At high write rates CPU matters more, and each such rate adds one millisecond. */
  private static final double BULK_BYTES_PER_SECOND = 24 << 20;

  private final EventLoop loop;
  private final Runnable commitAction;
  private DoubleSupplier delayShare = () -> 0;
  private List<Runnable> batchTasks = new ArrayList<>();
  private boolean roundScheduled;
  private long lastRoundNanos;
  private long intervalNanos;
  private long sampleStartNanos;
  private long sampleBytes;
  private double bytesPerSecond;

  /** {@code commitAction} ends each round. */
  CommitPacer(EventLoop loop, Runnable commitAction) {
    this.loop = loop;
    this.commitAction = commitAction;
    sampleStartNanos = loop.nanoTime();
    lastRoundNanos = sampleStartNanos;
  }

  /** Returns the write rate of the latest sample. */
  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  void countBytes(int bytes) {
    sampleBytes += bytes;
  }

  void setDelayShareSource(DoubleSupplier source) {
    delayShare = source;
  }

  /** Runs {@code task} at the start of the next round. */
  void addBatchTask(Runnable task) {
    batchTasks.add(task);
    requestRound();
  }

  void requestRound() {
    if (roundScheduled) {
      return;
    }
    roundScheduled = true;
    long delayNanos = lastRoundNanos + intervalNanos - loop.nanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::runRound);
    } else {
      loop.execute(this::runRound);
    }
  }

  private void runRound() {
    lastRoundNanos = loop.nanoTime();
    updateInterval();
    List<Runnable> dueTasks = batchTasks;
    batchTasks = new ArrayList<>();
    // The flag is still set, because this round commits whatever the tasks append.
    dueTasks.forEach(Runnable::run);
    roundScheduled = false;
    commitAction.run();
    if (!batchTasks.isEmpty()) {
      requestRound();
    }
  }

  private void updateInterval() {
    long elapsedNanos = lastRoundNanos - sampleStartNanos;
    if (elapsedNanos < SAMPLE_NANOS) {
      return;
    }
    bytesPerSecond = sampleBytes * 1e9 / elapsedNanos;
    sampleStartNanos = lastRoundNanos;
    sampleBytes = 0;
    intervalNanos =
        (long)
            Math.max(
                delayShare.getAsDouble() * DelayBudget.LOG_ROUND_NANOS,
                Math.min(
                    1e6 * bytesPerSecond / BULK_BYTES_PER_SECOND,
                    (double) DelayBudget.BULK_LOG_ROUND_NANOS));
  }
}
