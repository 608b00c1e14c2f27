package io.epochstream.replication.replica;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.replication.log.CatchUpThrottle;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerTransport;
import io.epochstream.replication.peer.PressureExchange;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Bounds the write-ahead log. A checkpoint makes sure that the store has a recent state of every
 * group, flushes the store once, and moves each group's marker. Entries below a marker are released
 * later, once they leave the retained part of the log.
 */
public final class Checkpointer {
  /** A peer that is catching up may extend the log by this multiple of {@code retainedLogBytes}. */
  private static final int PINNED_RETENTION_FACTOR = 7;

  /**
   * Each byte sent to such peers lets them hold this many more. With a fixed limit, a large shard
   * under load would lose its log during every snapshot, and never finish.
   */
  private static final int PINNED_BYTES_PER_SENT_BYTE = 2;

  /**
   * A {@link CommittedLog}'s reader may extend the log to this multiple of {@code
   * retainedLogBytes}.
   */
  private static final int READER_RETENTION_FACTOR = 4;

  /**
   * A checkpoint cuts every write batch and memtable short. Within this time of the previous one,
   * the next therefore waits for {@code retainedLogBytes} instead of {@code checkpointBytes}.
   */
  private static final long PREFERRED_INTERVAL_NANOS = 10_000_000_000L;

  /** Within that time, a group that writes by itself waits for this multiple of the limit. */
  private static final int REUSED_WRITE_LIMIT_FACTOR = 2;

  /** The largest rewrite that may use the disk's reserve. A larger one must fit the spare space. */
  private static final long MAX_REWRITTEN_BYTES = 64L << 20;

  private final EventLoop loop;
  private final int nodeId;
  private final WriteAheadLog wal;
  private final PeerTransport transport;
  private final ReplicationSettings settings;
  private final Consumer<Runnable> storeFlusher;
  private final Map<Integer, Replica> replicas;
  private final CatchUpThrottle throttle;
  private final PressureExchange pressure;
  private final OutageTracker outages;

  /** The throttle's total at the latest time when no pin held an entry. */
  private long unpinnedSentBytes;

  private LongSupplier spareDiskBytes = () -> Long.MAX_VALUE;
  private boolean running;
  private long lastStartNanos;
  private long lastStartPosition;

  /** No entry before this log position is retained for a peer that is not catching up. */
  private long expiredPosition;

  /** The log position at which the next rewrite may start, so that rewrites cannot fill the log. */
  private long nextRewritePosition;

  public Checkpointer(
      NodeContext node, Consumer<Runnable> storeFlusher, Map<Integer, Replica> replicas) {
    nodeId = node.nodeId();
    loop = node.loop();
    lastStartNanos = loop.nanoTime() - PREFERRED_INTERVAL_NANOS;
    outages = new OutageTracker(loop);
    wal = node.wal();
    transport = node.transport();
    settings = node.settings();
    throttle = node.throttle();
    pressure = node.pressure();
    this.storeFlusher = storeFlusher;
    this.replicas = replicas;
  }

  public void setSpareDiskSource(LongSupplier spareBytes) {
    spareDiskBytes = spareBytes;
  }

  public void answerCatchUpQuery(int peerId) {
    // A starting node may not have opened all the replicas in its log.
    if (replicas.keySet().containsAll(wal.getPinningGroups(0))
        && replicas.values().stream().noneMatch(Replica::mayLackEntries)) {
      transport.notifyPeer(peerId, new PeerMessage.CatchUpReport());
    }
  }

  public void recordCatchUpReport(int peerId) {
    outages.recordCatchUpReport(peerId);
  }

  public void maintainLog() {
    trackOutages();
    releaseEntries();
    replicas.values().forEach(replica -> saveCommitIndex(replica.getLog()));
    long limitBytes =
        limitToFreeSpace(isEarly() ? settings.retainedLogBytes() : settings.checkpointBytes());
    if (running) {
      return;
    }
    boolean membershipChanged = replicas.values().stream().anyMatch(Checkpointer::hasNewMembership);
    if (membershipChanged
        || wal.getPinningGroups(limitBytes).stream()
            .anyMatch(groupId -> needsCheckpoint(groupId, limitBytes))) {
      running = true;
      lastStartNanos = loop.nanoTime();
      lastStartPosition = wal.getAppendedPosition();
      writeCheckpoint(/* reusesWrites= */ !membershipChanged, () -> running = false);
    }
  }

  /** Checkpoints the entries before {@code position}, which then leave the retained log. */
  public void expireLog(long position) {
    writeCheckpoint(() -> expiredPosition = Math.max(expiredPosition, position));
  }

  public boolean areVotersAlive() {
    return listUnreachableVoters().isEmpty();
  }

  private List<Integer> listUnreachableVoters() {
    return replicas.values().stream()
        .flatMap(replica -> replica.getLog().getMembership().without(nodeId).voters().stream())
        .filter(voterId -> !transport.isAlive(voterId))
        .toList();
  }

  private void trackOutages() {

    // Peers are also unreachable while a cluster starts, but its log is small then.
    if (wal.getSizeBytes() > settings.retainedLogBytes() / 2) {
      outages.recordOutages(listUnreachableVoters());
    }
    outages
        .listReturnedVoters()
        .forEach(voterId -> transport.notifyPeer(voterId, new PeerMessage.CatchUpQuery()));
  }

  /** An almost full node shortens its log, so that deletes have space to commit. */
  private long limitToFreeSpace(long logBytes) {
    return Math.min(logBytes, pressure.getCatchUpQuota().getAffordableLogBytes(wal.getSizeBytes()));
  }

  private boolean isEarly() {
    return loop.nanoTime() - lastStartNanos < PREFERRED_INTERVAL_NANOS;
  }

  /** Moves each group's marker to its applied index. */
  public void writeCheckpoint(Runnable callback) {
    writeCheckpoint(/* reusesWrites= */ false, callback);
  }

  private void writeCheckpoint(boolean reusesWrites, Runnable callback) {
    List<Integer> groupIds = new ArrayList<>();
    List<Runnable> markerUpdates = new ArrayList<>();
    replicas.forEach(
        (groupId, replica) -> {
          StateMachineDriver driver = replica.getDriver();
          if (reusesWrites
              && driver.hasState()
              && driver.hasWrittenThrough(
                  wal.getLastPinningIndex(
                      groupId, limitToFreeSpace(settings.retainedLogBytes())))) {
            markerUpdates.add(driver.reuseRecentWrite());
          } else {
            groupIds.add(groupId);
          }
        });
    writeNextGroup(groupIds.iterator(), markerUpdates, callback);
  }

  /**
   * Writes one group at a time. All of them together would fill the loop, and delay every commit
   * for that long.
   */
  private void writeNextGroup(
      Iterator<Integer> groupIds, List<Runnable> markerUpdates, Runnable callback) {
    while (groupIds.hasNext()) {
      Replica replica = replicas.get(groupIds.next());
      if (replica != null && replica.getDriver().hasState()) {
        replica
            .getDriver()
            .writeCheckpoint(
                markerUpdate -> {
                  markerUpdates.add(markerUpdate);
                  writeNextGroup(groupIds, markerUpdates, callback);
                });
        return;
      }
    }
    storeFlusher.accept(
        () -> {
          markerUpdates.forEach(Runnable::run);
          callback.run();
        });
  }

  /** A marker holds the membership, so that a restart or a salvage need not find it in the log. */
  private static boolean hasNewMembership(Replica replica) {
    return hasMembershipAboveMarker(replica.getLog())
        && replica.getLog().getConfigurationIndex() <= replica.getDriver().getCheckpointableIndex();
  }

  private static boolean hasMembershipAboveMarker(ReplicaLog log) {
    return !log.getMembership().equals(log.getConfigurationAt(log.getMarkerIndex()).membership());
  }

  /**
   * Lets a replica tell, after a crash, which of its entries have committed. It keeps those even if
   * its group has lost them.
   */
  private static void saveCommitIndex(ReplicaLog log) {
    if (log.getCommitIndex() > log.getSavedCommitIndex()) {
      log.saveCommitIndex();
    }
  }

  private boolean needsCheckpoint(int groupId, long limitBytes) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return false;
    }
    StateMachineDriver driver = replica.getDriver();
    // The marker from a reused write starts behind, so its age alone would repeat the checkpoint.
    long minGrowthBytes =
        LongMath.saturatedMultiply(isEarly() ? REUSED_WRITE_LIMIT_FACTOR : 1, limitBytes);
    if (driver.hasRecentWrite() && wal.getAppendedPosition() - lastStartPosition < minGrowthBytes) {
      return false;
    }
    return Math.min(driver.getCheckpointableIndex(), wal.getLastPinningIndex(groupId, limitBytes))
        > replica.getLog().getMarkerIndex();
  }

  /** A voter that misses more than the retained log must copy all its shards, however large. */
  private long updateRetainedBytes() {
    if (!outages.needsOlderEntries()) {
      return settings.retainedLogBytes();
    }
    // The extension stays below the space that it leaves, so it never causes a refusal.
    long affordableBytes = wal.getSizeBytes() / 2 + spareDiskBytes.getAsLong() / 2;
    return Longs.constrainToRange(
        affordableBytes, settings.retainedLogBytes(), settings.outageLogBytes());
  }

  private void releaseEntries() {
    long retainedBytes = limitToFreeSpace(updateRetainedBytes());
    boolean honorPins = mayHonorPins(retainedBytes);
    retainedBytes = Math.min(retainedBytes, wal.getAppendedPosition() - expiredPosition);
    boolean pinned = false;
    for (int groupId : wal.getPinningGroups(retainedBytes)) {
      long index =
          Math.min(
              wal.getSnapshotMarker(groupId).index(),
              wal.getLastPinningIndex(groupId, retainedBytes));
      Replica replica = replicas.get(groupId);
      long pinnedIndex =
          replica != null && honorPins ? computePinnedIndex(groupId, replica) : index;
      if (pinnedIndex < index) {
        index = pinnedIndex;
        pinned = true;
      }
      if (replica != null && hasSpaceForPins()) {
        long limitBytes =
            LongMath.saturatedMultiply(READER_RETENTION_FACTOR, settings.retainedLogBytes());
        index =
            Math.min(
                index,
                Math.max(
                    replica.getLog().getReaderIndex(),
                    wal.getLastPinningIndex(groupId, limitBytes)));
      }
      if (index < wal.getFirstIndex(groupId)) {
        continue;
      }
      if (replica != null) {
        replica.getLog().releasePrefix(index);
      } else {
        wal.releasePrefix(groupId, index);
      }
    }
    if (!pinned) {
      unpinnedSentBytes = throttle.getTotalBytes();
    }
    rewriteStalledGroup(retainedBytes);
  }

  /** A follower with a full disk is not catching up, so it keeps no expired entry. */
  private long computePinnedIndex(int groupId, Replica replica) {
    long expiredIndex =
        wal.getLastPinningIndex(groupId, wal.getAppendedPosition() - expiredPosition);
    return Math.min(
        replica.getPinnedIndex(peerId -> !pressure.isDiskFull(peerId)),
        Math.max(replica.getPinnedIndex(peerId -> true), expiredIndex));
  }

  /**
   * A marker cannot pass the commit index, so the entries of a group without a majority would keep
   * all later segments of the node's log.
   */
  private void rewriteStalledGroup(long retainedBytes) {
    if (wal.getAppendedPosition() < nextRewritePosition) {
      return;
    }
    long maxBytes =
        Math.min(
            Math.max(MAX_REWRITTEN_BYTES, spareDiskBytes.getAsLong()),
            pressure.getCatchUpQuota().getMaxCopyBytes());
    // While the oldest group keeps its segments, a rewrite of another would free nothing.
    wal.getPinningGroups(retainedBytes).stream()
        .filter(this::isStalled)
        .min(Comparator.comparingLong(wal::getFirstPosition))
        .filter(groupId -> wal.isSuffixWithin(groupId, maxBytes))
        .ifPresent(
            groupId -> {
              nextRewritePosition = Long.MAX_VALUE;
              wal.rewriteSuffix(
                  groupId,
                  appendedBytes -> nextRewritePosition = wal.getAppendedPosition() + appendedBytes);
            });
  }

  /** Returns whether the group's oldest entry is one that no checkpoint can release now. */
  private boolean isStalled(int groupId) {
    Replica replica = replicas.get(groupId);
    long markerIndex = wal.getSnapshotMarker(groupId).index();
    return wal.getFirstIndex(groupId) > markerIndex
        && (replica == null || replica.getDriver().getCheckpointableIndex() <= markerIndex);
  }

  /** Like the log for an outage, an extension stays below the space that it leaves. */
  private boolean hasSpaceForPins() {
    return !pressure.isLocalDiskFull()
        && wal.getSizeBytes() - settings.retainedLogBytes() < spareDiskBytes.getAsLong();
  }

  private boolean mayHonorPins(long retainedBytes) {
    long allowanceBytes =
        PINNED_BYTES_PER_SENT_BYTE * (throttle.getTotalBytes() - unpinnedSentBytes);
    return hasSpaceForPins()
        && (wal.getSizeBytes() - retainedBytes - allowanceBytes) / PINNED_RETENTION_FACTOR
            < settings.retainedLogBytes();
  }
}
