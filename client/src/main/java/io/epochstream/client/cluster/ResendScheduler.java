package io.epochstream.client.cluster;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one {@link RequestPipeline} may resend: after a backoff, and for a paced open only
 * within the window of its shard's {@link OpenPacer}. It updates the pipeline's route when either
 * wait ends.
 */
final class ResendScheduler {
  /** A node admits opens per 100 ms, so the first, shortest backoffs would be wasted. */
  private static final int SKIPPED_OPEN_BACKOFF_STEPS = 3;

  private final EventLoop loop;
  private final RequestPipeline pipeline;
  private @Nullable Cancellable backoffTimer;
  private boolean overloaded;
  private int failureCount;
  private OpenPacer.@Nullable Entry pacerEntry;

  ResendScheduler(EventLoop loop, RequestPipeline pipeline) {
    this.loop = loop;
    this.pipeline = pipeline;
  }

  boolean mayResend() {
    return !isBackingOff() && !isAwaitingWindow();
  }

  boolean isBackingOff() {
    return backoffTimer != null;
  }

  /** Returns whether only the pipeline's first request, an open, may be sent. */
  boolean isPaced() {
    return pacerEntry != null;
  }

  boolean isAwaitingWindow() {
    return pacerEntry != null && pacerEntry.isWaiting();
  }

  void resetFailureCount() {
    failureCount = 0;
  }

  /** Makes the backoff outlast {@link #onRoutesChanged}. */
  void onOverloaded() {
    overloaded = true;
  }

  void onOpenRefused() {
    failureCount = Math.max(failureCount, SKIPPED_OPEN_BACKOFF_STEPS);
  }

  void onRoutesChanged() {
    // The node that answered NotLeader may have announced that it now serves.
    if (!overloaded) {
      cancelBackoff();
    }
  }

  void startBackoff() {
    backoffTimer =
        loop.schedule(
            Backoff.RESEND.drawDelayNanos(++failureCount, loop.getRandom()),
            () -> {
              cancelBackoff();
              if (pacerEntry != null) {
                pacerEntry.yieldWindow(loop.nanoTime());
              }
              pipeline.updateRoute();
            });
  }

  void cancelBackoff() {
    if (backoffTimer != null) {
      backoffTimer.cancel();
      backoffTimer = null;
    }
    overloaded = false;
  }

  void startPacing(OpenPacer pacer) {
    pacerEntry = pacer.addPipeline(this, loop.nanoTime());
  }

  void stopPacing() {
    if (pacerEntry != null) {
      pacerEntry.removePipeline(loop.nanoTime());
      pacerEntry = null;
    }
  }

  void onWindowOpened() {
    // In a task, because a changed route would make this pipeline release the next, recursively.
    loop.execute(pipeline::updateRoute);
  }
}
