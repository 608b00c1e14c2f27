package io.epochstream.shard;

/** Event counts of all shard replicas of a node since its start. Owned by the shard loop. */
public final class ShardCounters {
  /** A kind of event. */
  public enum Counter {
    /** Records that attempts sent to this node as their leader, including resent ones. */
    RECEIVED_APPENDS,
    /** Commands that this node refused with {@code FENCED}. */
    FENCED_WRITES,
    /** Outcomes that this node refused because they contradict a known one. */
    OUTCOME_CONFLICTS,
    /** Requests refused with {@code OVERLOADED} or {@code STORAGE_FULL}. */
    BACKPRESSURE_REFUSALS,
    /** Attempts withdrawn on this node's replicas, leading or not. */
    WITHDRAWN_ATTEMPTS,
    COMMITTED_ATTEMPTS,
    APPLIED_ENTRIES,
    APPLIED_OPERATIONS,
    /** Stream and producer rows requested from the store. */
    ROW_LOADS,
    /** Mutations in write batches. */
    ROW_WRITES
  }

  private final long[] counts = new long[Counter.values().length];

  private final LatencyBuckets commitLatency = new LatencyBuckets();

  /** Returns the times from a commit's arrival at the leader until its records were readable. */
  public LatencyBuckets getCommitLatency() {
    return commitLatency;
  }

  @SuppressWarnings("EnumOrdinal")
  public long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  void addCount(Counter counter, long delta) {
    counts[counter.ordinal()] += delta;
  }
}
