package io.epochstream.replication.balance;

/**
 * Damps the moves to a node that becomes slow repeatedly. The backoff starts when the node sheds a
 * group. Each later <em>episode</em> of slowness multiplies it, also while the node only follows.
 * See journal/slow-nodes.md.
 */
final class SlownessBackoff {
  /** Short, because a first slowdown is often only the compilation of code for a new load. */
  private static final int MIN_BACKOFF_WINDOWS = 4;

  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_BACKOFF_WINDOWS = 256;

  /** The episodes are forgotten after this long without one, or after twice the backoff. */
  private static final int MIN_MEMORY_WINDOWS = 100;

  /** After a shed, the node takes no group at all for this fraction of its backoff. */
  private static final int REFUSAL_DIVISOR = 8;

  /** The same if the episode followed a takeover, whose load is then the probable cause. */
  private static final int OVERLOAD_REFUSAL_DIVISOR = 4;

  private static final int MAX_ACCEPTANCE_WINDOWS = 3;

  private final long windowNanos;
  private long backoffNanos;
  private long episodeStartNanos;
  private long lastSlowNanos;
  private long longestEpisodeNanos;
  private long lastTakeoverNanos;
  private boolean followsTakeover;
  private long lastShedNanos;
  private long refusalEndNanos;

  SlownessBackoff(long windowNanos, long nowNanos) {
    this.windowNanos = windowNanos;
    lastTakeoverNanos = nowNanos;
    episodeStartNanos = nowNanos;
    lastSlowNanos = nowNanos;
    lastShedNanos = nowNanos;
    refusalEndNanos = nowNanos;
  }

  /** Must be called several times per window while the node is slow. */
  void recordSlowness(long nowNanos) {
    long gapNanos = nowNanos - lastSlowNanos;
    if (gapNanos > Math.max(MIN_MEMORY_WINDOWS * windowNanos, 2 * backoffNanos)) {
      backoffNanos = 0;
      longestEpisodeNanos = 0;
    }
    if (gapNanos > windowNanos) {
      backoffNanos = Math.min(BACKOFF_FACTOR * backoffNanos, MAX_BACKOFF_WINDOWS * windowNanos);
      episodeStartNanos = nowNanos;
      followsTakeover = nowNanos - lastTakeoverNanos < windowNanos;
    }
    lastSlowNanos = nowNanos;
    longestEpisodeNanos = Math.max(longestEpisodeNanos, nowNanos - episodeStartNanos);
  }

  void recordShed(long nowNanos) {
    recordSlowness(nowNanos);
    backoffNanos = Math.max(backoffNanos, MIN_BACKOFF_WINDOWS * windowNanos);
    lastShedNanos = nowNanos;
    refusalEndNanos =
        nowNanos + backoffNanos / (followsTakeover ? OVERLOAD_REFUSAL_DIVISOR : REFUSAL_DIVISOR);
  }

  /** Records that the node has become the leader of a group. */
  void recordTakeover(long nowNanos) {
    lastTakeoverNanos = nowNanos;
  }

  /** Returns whether the node takes back neither its groups nor its readers. */
  boolean isAvoidingLoad(long nowNanos) {
    return Math.min(nowNanos - episodeStartNanos, nowNanos - lastShedNanos) < backoffNanos;
  }

  /** Returns whether the node refuses even the groups of a slow or saturated leader. */
  boolean isRefusingGroups(long nowNanos) {
    return nowNanos - refusalEndNanos < 0;
  }

  /**
   * Returns for how long another node must have been slow before this one is the better leader.
   * That is twice its own longest episode, so nothing moves among nodes that are equally
   * unreliable.
   */
  long getAcceptanceDelayNanos(long nowNanos) {
    return isAvoidingLoad(nowNanos) && backoffNanos > MIN_BACKOFF_WINDOWS * windowNanos
        ? Math.min(2 * longestEpisodeNanos, MAX_ACCEPTANCE_WINDOWS * windowNanos)
        : 0;
  }
}
