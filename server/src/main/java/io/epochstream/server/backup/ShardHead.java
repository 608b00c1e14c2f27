package io.epochstream.server.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one shard's backup, and its only object that is overwritten. It lets a new leader
 * resume with three requests, and shows that a last object is missing. A former leader's late write
 * can set it back, so it is only a lower bound on what is stored.
 *
 * @param lastIndex the end of the uploaded log, or 0
 * @param gapIndex 0 if {@code base} and the log reach {@code lastIndex}. Otherwise the index from
 *     which the log is contiguous, and which a base or a parent's log must reach
 * @param base the shard's latest base, if any, which has {@code baseBytes}
 * @param logBytes the cost of the log objects since {@code base}
 * @param successors the rebuilt shards that have replaced this one. Each had a head before it was
 *     named here, so the loss of all its objects shows
 */
record ShardHead(
    int shardId,
    long startHash,
    long lastIndex,
    long lastTerm,
    long gapIndex,
    @Nullable BaseId base,
    long baseBytes,
    long logBytes,
    List<Successor> successors) {
  /** A request takes about as long as transferring this much, however small its object is. */
  private static final long MIN_OBJECT_COST_BYTES = 64 << 10;

  /** A rebuilt shard with the hashes {@code [startHash, endHash)}. */
  record Successor(int shardId, long startHash, long endHash) {
    boolean overlaps(long otherStartHash, long otherEndHash) {
      return startHash < otherEndHash && otherStartHash < endHash;
    }
  }

  static ShardHead createEmpty(int shardId, long startHash) {
    return new ShardHead(shardId, startHash, 0, 0, /* gapIndex= */ 1, null, 0, 0, List.of());
  }

  /** Returns what {@code ClusterMap.isReplaced} does once the map has the successors' rebuilds. */
  boolean isReplaced() {
    return successors.stream().anyMatch(rebuilt -> rebuilt.overlaps(startHash, startHash + 1));
  }

  /** Returns the index of {@code base}, or 0. */
  long getBaseIndex() {
    return base == null ? 0 : base.index();
  }

  /** Returns the highest index that the log or the base has. */
  long getStoredIndex() {
    return Math.max(lastIndex, getBaseIndex());
  }

  /** {@code object} must end after {@code lastIndex}. */
  ShardHead withLogObject(LogObject object, long storedBytes) {
    boolean followsGap = object.firstIndex() - 1 > getStoredIndex();
    return new ShardHead(
        shardId,
        startHash,
        object.lastIndex(),
        object.lastTerm(),
        followsGap ? object.firstIndex() - 1 : gapIndex,
        base,
        baseBytes,
        logBytes + Math.max(MIN_OBJECT_COST_BYTES, storedBytes),
        successors);
  }

  /** {@code latest} must be later than {@code base}. */
  ShardHead withBase(BaseId latest, long storedBytes) {
    long remainingGapIndex = latest.index() >= gapIndex ? 0 : gapIndex;
    return new ShardHead(
        shardId,
        startHash,
        lastIndex,
        lastTerm,
        remainingGapIndex,
        latest,
        storedBytes,
        0,
        successors);
  }

  /** Returns the head after {@code base} has disappeared from the store. */
  ShardHead withoutBase() {
    return new ShardHead(
        shardId, startHash, lastIndex, lastTerm, getStoredIndex(), null, 0, 0, successors);
  }

  ShardHead withSuccessors(List<Successor> rebuilt) {
    return new ShardHead(
        shardId, startHash, lastIndex, lastTerm, gapIndex, base, baseBytes, logBytes, rebuilt);
  }
}
