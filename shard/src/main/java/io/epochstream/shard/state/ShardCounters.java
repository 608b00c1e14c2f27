package io.epochstream.shard.state;

import io.epochstream.runtime.LatencyBuckets;
import java.util.EnumMap;
import java.util.Map;

/** Event counts of all shard replicas of a node since its start. Owned by the shard loop. */
public final class ShardCounters {
  /** A kind of event. */
  public enum Counter {
    RECEIVED_APPENDS("Records that attempts sent to this node as leader, including resends."),
    FENCED_WRITES("Commands that this node refused with FENCED."),
    OUTCOME_CONFLICTS("Outcomes that this node refused because they contradict a known one."),
    BACKPRESSURE_REFUSALS("Requests that a shard refused with OVERLOADED or STORAGE_FULL."),
    WITHDRAWN_ATTEMPTS("Withdrawn attempts. Every replica counts them."),
    COMMITTED_ATTEMPTS("Committed attempts. Every replica counts them."),
    APPLIED_ENTRIES("Log entries that this node's shard replicas applied."),
    APPLIED_OPERATIONS("Operations in the applied log entries."),
    ROW_LOADS("Stream and producer rows requested from the store."),
    ROW_WRITES("Mutations in the store's write batches."),
    RETENTION_DELETES("Streams that this node, as leader, deleted for a retention policy."),
    RETENTION_TRIMS("Trims that this node, as leader, made for a retention policy."),
    OBJECT_READS("Blocks that requests have read from the object store."),
    OBJECT_READ_FAILURES("Requests that got UNAVAILABLE because of the object store."),
    OBJECT_UPLOADS("Record objects that this node has uploaded."),
    OBJECT_UPLOAD_FAILURES(
        "Record objects that this node has abandoned, whose records stay local, and failed passes that delete or copy objects."),
    ARCHIVED_NAMES("Names whose rows this node, as leader, moved to the object store."),
    RECALLED_NAMES("Names whose rows this node, as leader, brought back from the object store.");

    private final String description;

    Counter(String description) {
      this.description = description;
    }

    /** Returns the help text of the counter's metric. */
    public String getDescription() {
      return description;
    }
  }

  /** A duration that the node measures as a leader. */
  public enum Latency {
    COMMIT_VISIBILITY(
        "Time from a commit's arrival at its shard until the records are readable, excluding delivery to readers."),
    ENTRY_BATCH("Time from a log entry's first operation until the leader proposes it."),
    ENTRY_REPLICATION("Time from a log entry's proposal until a majority has synced it."),
    ENTRY_APPLY("Time from a log entry's commit until the leader has applied it.");

    private final String description;

    Latency(String description) {
      this.description = description;
    }

    /** Returns the help text of the latency's metric. */
    public String getDescription() {
      return description;
    }
  }

  private final long[] counts = new long[Counter.values().length];

  private final Map<Latency, LatencyBuckets> histograms = new EnumMap<>(Latency.class);

  public LatencyBuckets getHistogram(Latency latency) {
    return histograms.computeIfAbsent(latency, unused -> new LatencyBuckets());
  }

  @SuppressWarnings("EnumOrdinal")
  public long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  public void addCount(Counter counter, long delta) {
    counts[counter.ordinal()] += delta;
  }
}
