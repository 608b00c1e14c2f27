package io.epochstream.replication.group;

import com.google.common.collect.Range;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that one Raft group replicates. All calls and callbacks are on the shard loop. An
 * exception from any method stops the node.
 */
public interface ReplicatedStateMachine {
  /**
   * Returns the index of the last entry in the state, or 0. After a start, replay resumes above it.
   */
  long getAppliedIndex();

  /**
   * Returns the lowest applied index at which a state is usable, such as the index of the split
   * that set a shard's range. Below it the replica waits for a snapshot, and refuses older ones.
   */
  default long getMinStateIndex() {
    return 0;
  }

  /**
   * Returns the hashes that the state may hold, from the lower bound inclusive to the upper bound
   * exclusive. The replica installs no snapshot that starts at another hash or ends at a higher
   * one.
   */
  default Range<Long> getHashRange() {
    return Range.closedOpen(0L, 0L);
  }

  /**
   * Applies a committed entry. Indexes rise but may skip. An entry that Raft itself added is empty.
   */
  void apply(long index, byte[] entry);

  /**
   * Returns the size of the entries that {@link #apply} has queued but not finished. While it is
   * large, the caller leaves further entries in its log and asks again later. A state machine that
   * has no memory for further entries returns a large value too.
   */
  default long getApplyBacklogBytes() {
    return 0;
  }

  /** This replica leads, and has applied the first entry of its term. */
  void onLeadershipGained();

  /**
   * Precedes {@link #onLeadershipLost} in a planned transfer. The last {@code count} proposals were
   * never appended, so they can be retried on the next leader without duplicating them.
   */
  default void onProposalsDiscarded(int count) {}

  void onLeadershipLost();

  /**
   * Receives what the replica on {@code nodeId} passed to {@link ReplicaGroup#sendReportToLeader}.
   */
  default void onFollowerReport(int nodeId, byte[] report) {}

  /**
   * Writes all applied state to the key-value store, then passes the applied index that it wrote to
   * {@code callback}. After a following flush of the store, the log is no longer needed through
   * that index.
   */
  void writeCheckpoint(LongConsumer callback);

  /**
   * Returns the applied index that the key-value store has, if the state machine will write again
   * within seconds by itself. Otherwise returns 0. A checkpoint may use this index, because {@link
   * #writeCheckpoint} would only make the writes smaller.
   */
  default long getRecentlyWrittenIndex() {
    return 0;
  }

  /** Pins the state, at the current applied index or a later one, for a reader of all its pages. */
  void openSnapshot(Consumer<SnapshotReader> callback);

  /**
   * Like {@link #openSnapshot}, for {@link #installSnapshot} on another replica.
   *
   * @param position that of the receiver's {@link PartialCopy} from this replica, or empty
   */
  default void openCopy(byte[] position, Consumer<SnapshotReader> callback) {
    openSnapshot(callback);
  }

  /** The stored part of a snapshot from the node {@code sourceId}. It survives restarts. */
  record PartialCopy(int sourceId, byte[] position) {}

  /** Returns the progress of an unfinished installation, if a later one can resume from it. */
  default @Nullable PartialCopy getPartialCopy() {
    return null;
  }

  /**
   * Discards the state and starts to replace it. Until the installation finishes, the applied index
   * is 0, also after a crash. A second call abandons the first installation.
   *
   * @param resumes whether the pages continue the {@link PartialCopy}, which is then kept
   */
  SnapshotInstaller installSnapshot(int sourceId, boolean resumes);

  /** A pinned state, read as a sequence of opaque pages of about 1 MiB. */
  interface SnapshotReader {
    long getIndex();

    /** Returns whether the pages continue from the position that {@link #openCopy} got. */
    default boolean isResumed() {
      return false;
    }

    /** Returns the approximate disk space that the unread pages take, or 0 if it is negligible. */
    default long getEstimatedDiskBytes() {
      return 0;
    }

    /**
     * Passes the next page to {@code callback}, or an empty array after the last. One read at a
     * time.
     */
    void readPage(Consumer<byte[]> callback);

    void close();
  }

  /** Receives the pages of a {@link SnapshotReader} in order, one at a time. */
  interface SnapshotInstaller {
    void writePage(byte[] page, Runnable callback);

    /** Returns whether the latest page has ended the installation, so that another must follow. */
    default boolean hasFailed() {
      return false;
    }

    /**
     * Sets the applied index to {@code index}, and runs {@code callback} once the state is durable.
     */
    void finish(long index, Runnable callback);
  }
}
