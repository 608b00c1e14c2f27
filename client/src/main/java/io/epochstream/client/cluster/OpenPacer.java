package io.epochstream.client.cluster;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Queues new attempts in the client while their node refuses opens as overloaded. Otherwise the
 * resends would grow with the backlog, until the node did nothing but refuse them.
 *
 * <p>Only a window of the paced pipelines may send. A refusal halves the window, and a window's
 * worth of answered opens widens it by one. Pacing ends when no paced pipeline is left.
 */
final class OpenPacer {
  private final Set<ResendScheduler> waitingPipelines = new LinkedHashSet<>();
  private int sendingCount;
  private double windowSize = 1;

  /** Below this size, each answered open widens the window by one. */
  private double safeWindowSize = Double.POSITIVE_INFINITY;

  /** Whether the latest response was a refusal. */
  private boolean refusing = true;

  boolean isActive() {
    return sendingCount > 0;
  }

  /**
   * Returns whether the pipeline may send now. If not, {@code scheduler} gets {@link
   * ResendScheduler#onWindowOpened} later.
   */
  boolean addPipeline(ResendScheduler scheduler) {
    if (sendingCount + 1 > windowSize) {
      waitingPipelines.add(scheduler);
      return false;
    }
    sendingCount++;
    return true;
  }

  void onOpenRefused() {
    windowSize = Math.max(1, windowSize / 2);
    if (!refusing) {
      refusing = true;
      safeWindowSize = windowSize;
    }
  }

  void removePipeline(ResendScheduler scheduler) {
    if (waitingPipelines.remove(scheduler)) {
      return;
    }
    sendingCount--;
    refusing = false;
    windowSize += windowSize < safeWindowSize ? 1 : 1 / windowSize;
    while (sendingCount + 1 <= windowSize && !waitingPipelines.isEmpty()) {
      Iterator<ResendScheduler> oldest = waitingPipelines.iterator();
      ResendScheduler next = oldest.next();
      oldest.remove();
      sendingCount++;
      next.onWindowOpened();
    }
  }
}
