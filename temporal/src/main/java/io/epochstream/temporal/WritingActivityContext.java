package io.epochstream.temporal;

import io.temporal.activity.ActivityExecutionContext;
import io.temporal.client.ActivityCanceledException;
import io.temporal.client.ActivityCompletionException;
import io.temporal.client.ActivityCompletionFailureException;
import io.temporal.common.interceptors.ActivityExecutionContextBase;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an attempt's heartbeats from leading to incomplete output. Thread-safe.
 *
 * <p>A retry starts without records, so it must not resume from details that follow a write, unless
 * they are a checkpoint. Such a heartbeat repeats the last details before the first write instead,
 * if those are immutable.
 */
final class WritingActivityContext extends ActivityExecutionContextBase {
  private volatile boolean hasWritten;
  private volatile @Nullable Object detailsBeforeWrite;
  private volatile @Nullable ActivityCompletionException interruption;

  WritingActivityContext(ActivityExecutionContext next) {
    super(next);
  }

  void markWritten() {
    hasWritten = true;
  }

  @Override
  public <V> void heartbeat(@Nullable V details) {
    boolean isResumable = !hasWritten;
    if (isResumable) {
      detailsBeforeWrite = details instanceof String || details instanceof Number ? details : null;
    }
    try {
      super.heartbeat(
          isResumable || HeartbeatCheckpoints.isCheckpoint(details) ? details : detailsBeforeWrite);
    } catch (ActivityCompletionException e) {
      if (!(e instanceof ActivityCompletionFailureException)) {
        interruption = e instanceof ActivityCanceledException ? null : e;
      }
      throw e;
    }
  }

  /**
   * Throws if the last exception of a heartbeat told the activity to stop without a cancel request,
   * as at the worker's shutdown. Its output may then be partial.
   */
  void checkNotInterrupted() {
    ActivityCompletionException failure = interruption;
    if (failure != null) {
      throw failure;
    }
  }
}
