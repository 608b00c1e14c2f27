package io.epochstream.storage.wal;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next group commit starts. Owned by the loop.
 *
 * <p>A <em>round</em> lets every group append what it has collected, and then syncs the log. Its
 * fsync, thread wake-ups and peer packets cost the same for one record as for a thousand, so a busy
 * log keeps an interval between rounds. The interval is zero under a light load.
 *
 * <p>Nodes that share groups fall into the same phase, because a peer's entry that arrives in the
 * second half of an interval starts the next round at once. A round syncs shortly after its start,
 * so that one fsync also covers the entries that the peers have just sent. An entry thus waits for
 * one round, not for its leader's and then a follower's. See journal/group-commit-pacing.md.
 */
final class CommitPacer {
  private final EventLoop loop;
  private final Runnable syncAction;
  private DoubleSupplier delayShareSource = () -> 0;
  private List<Runnable> batchTasks = new ArrayList<>();
  private @Nullable Cancellable roundTimer;
  private boolean roundQueued;
  private boolean syncScheduled;
  private long roundStartNanos;
  private long intervalNanos;

  CommitPacer(EventLoop loop, Runnable syncAction) {
    this.loop = loop;
    this.syncAction = syncAction;
    roundStartNanos = loop.nanoTime();
  }

  void setDelayShareSource(DoubleSupplier source) {
    delayShareSource = source;
  }

  /** Runs {@code task} at the start of the next round. */
  void addBatchTask(Runnable task) {
    batchTasks.add(task);
    if (roundTimer == null && !roundQueued) {
      long delayNanos = roundStartNanos + intervalNanos - loop.nanoTime();
      if (delayNanos > 0) {
        roundTimer = loop.schedule(delayNanos, this::startRound);
      } else {
        queueRound();
      }
    }
  }

  /** Records that miss a round's fsync wait for half an interval at most. */
  void requestSync() {
    if (!syncScheduled && !roundQueued) {
      long deadlineNanos = roundStartNanos + intervalNanos / 2;
      if (deadlineNanos - loop.nanoTime() > 0) {
        scheduleSync(deadlineNanos);
      } else {
        queueRound();
      }
    }
  }

  private void queueRound() {
    if (roundTimer != null) {
      roundTimer.cancel();
    }
    roundQueued = true;
    loop.execute(this::startRound);
  }

  private void startRound() {
    roundTimer = null;
    roundQueued = false;
    long nowNanos = loop.nanoTime();
    long lateNanos = nowNanos - roundStartNanos - intervalNanos;
    // A loop that is slightly late keeps its phase.
    roundStartNanos =
        lateNanos > 0 && lateNanos < intervalNanos / 2 ? nowNanos - lateNanos : nowNanos;
    double delayShare = delayShareSource.getAsDouble();
    intervalNanos = (long) (delayShare * DelayBudget.LOG_ROUND_NANOS);

    List<Runnable> dueTasks = batchTasks;
    batchTasks = new ArrayList<>();
    syncScheduled = true; // This round syncs whatever the tasks append.
    dueTasks.forEach(Runnable::run);
    if (intervalNanos == 0) {
      startSync();
    } else {
      scheduleSync(roundStartNanos + (long) (delayShare * DelayBudget.PEER_ENTRY_WAIT_NANOS));
    }
  }

  private void scheduleSync(long deadlineNanos) {
    syncScheduled = true;
    loop.schedule(Math.max(0, deadlineNanos - loop.nanoTime()), this::startSync);
  }

  private void startSync() {
    syncScheduled = false;
    syncAction.run();
  }
}
