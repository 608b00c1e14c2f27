package io.epochstream.client.cluster;

/** Measures a wait across requests, each of which may time out before a threshold is reached. */
final class OutageTimer {
  private boolean running;
  private long startNanos;

  /** Records work that has waited {@code waitNanos}, and returns the duration of the outage. */
  long recordWait(long waitNanos, long nowNanos) {
    if (!running) {
      running = true;
      startNanos = nowNanos;
    }
    return Math.max(waitNanos, nowNanos - startNanos);
  }

  void reset() {
    running = false;
  }
}
