package io.epochstream.server.backup;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.replication.replica.CommittedLog;
import io.epochstream.shard.ShardReplica;
import io.epochstream.storage.wal.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the committed entries of one local replica, in <em>cycles</em> of one object.
 *
 * <p>The leader uploads. So does a replica without a leader, whose disk may be the next to fail,
 * and once more a former leader, whose successor may lack the older entries. Committed entries
 * never differ, so uploaders need no fencing. Owned by the shard loop.
 */
final class LogUploader {
  private static final Logger LOG = LoggerFactory.getLogger(LogUploader.class);
  private static final int MAX_REMOVAL_INTERVALS = 3;
  private static final int INTERVALS_PER_FOLLOWER_CHECK = 8;
  private static final ShardRoute ALL_HASHES = new ShardRoute(0, 0, StreamHash.END, List.of());

  final ShardReplica shard;
  final CommittedLog log;
  private final UploadContext context;
  private final HeadWriter writer;
  private final GapProbe gapProbe;

  /** Null after a failure, and while other replicas are responsible. */
  private @Nullable ShardHead head;

  /** The highest index that this replica has seen in a head. */
  private long uploadedIndex;

  /** The index through which this replica must upload, although it may not lead. */
  private long targetIndex;

  /** Whether this replica has led, and the backup may lack entries that only it has. */
  private boolean wasLeader;

  private boolean leads;
  private boolean leaderless;
  private boolean busy;
  private long dueNanos;
  private long synchronizationDueNanos;

  /** The backup can restore all entries that had committed at this time. */
  private long confirmedNanos;

  /** The last time at which this replica had nothing to upload. */
  private long inactiveNanos;

  /** The highest restorable index that this replica has seen in a head as a follower. */
  private long confirmedIndex;

  private long checkDueNanos;

  // The last two samples, which are two upload intervals apart.
  private CommitSample olderSample = new CommitSample(0, 0, false);
  private CommitSample newerSample = olderSample;
  private long sampleDueNanos;

  /** If {@code isCurrent}, the shard had committed nothing after {@code index} at that time. */
  private record CommitSample(long index, long timeNanos, boolean isCurrent) {}

  LogUploader(UploadContext context, ShardReplica shard, CommittedLog log, long confirmedNanos) {
    this.confirmedNanos = confirmedNanos;
    this.context = context;
    this.shard = shard;
    this.log = log;
    writer = new HeadWriter(context.store(), shard.getRoute().id(), shard.getRoute().startHash());
    gapProbe = new GapProbe(context);
    dueNanos = context.loop().nanoTime();
    synchronizationDueNanos = dueNanos;
    inactiveNanos = dueNanos;
    checkDueNanos = dueNanos + INTERVALS_PER_FOLLOWER_CHECK * getIntervalNanos();
    sampleDueNanos = dueNanos;
  }

  /** Follows the replica's role. {@code leaderId} is 0 if it knows no leader. */
  void runTick(int leaderId) {
    long nowNanos = context.loop().nanoTime();
    if (!isActive() && !busy) {
      wasLeader = false;
      head = null;
      dueNanos = nowNanos;
      inactiveNanos = nowNanos;
    }
    if (leads && !shard.isLeader()) {
      wasLeader = true;
      dueNanos = nowNanos;
    }
    if (leads || shard.isLeader() || (leaderless && leaderId == 0)) {
      targetIndex = log.getCommitIndex();
    }
    leads = shard.isLeader();
    leaderless = leaderId == 0;
    if (head != null && leads) {
      gapProbe.probeIfDue(head);
    }
    if (isComplete(log.getCommitIndex())) {
      confirmedNanos = nowNanos;
    }
    if (nowNanos - sampleDueNanos >= 0) {
      sampleDueNanos = nowNanos + 2 * getIntervalNanos();
      olderSample = newerSample;
      newerSample = new CommitSample(log.getCommitIndex(), nowNanos, log.isCurrentFollower());
    }
    updateRetention();
  }

  /** A follower keeps what its leader may not have uploaded, because it may be elected. */
  private void updateRetention() {
    log.retainEntries(
        isActive() ? uploadedIndex : olderSample.index(), /* cachesEntries= */ head != null);
  }

  private boolean isActive() {
    return leads || targetIndex > uploadedIndex;
  }

  private boolean isComplete(long commitIndex) {
    return leads
        ? head != null && head.getStoredIndex() == commitIndex && !gapProbe.hasGap(head)
        : confirmedIndex >= commitIndex && log.isCurrentFollower();
  }

  private void confirmTime(long timeNanos) {
    confirmedNanos = Math.max(confirmedNanos - timeNanos, 0) + timeNanos;
  }

  /** Returns whether the backup shows that a rebuild has replaced the shard. */
  boolean isReplaced() {
    return head != null && head.isReplaced();
  }

  long getConfirmedNanos() {
    return confirmedNanos;
  }

  long getLagNanos() {
    return isActive() ? context.loop().nanoTime() - confirmedNanos : 0;
  }

  /** Returns for how long {@link #checkHead} has been due, which is negative if it is not. */
  long getCheckOverdueNanos() {
    return isActive() || confirmedIndex >= log.getCommitIndex()
        ? -1
        : context.loop().nanoTime() - checkDueNanos;
  }

  /**
   * Reads how far the leader has uploaded. If this follower is elected during an outage, it has no
   * other means to know the lag.
   */
  void checkHead(Runnable callback) {
    checkDueNanos = context.loop().nanoTime() + INTERVALS_PER_FOLLOWER_CHECK * getIntervalNanos();
    int shardId = shard.getRoute().id();
    context.submit(
        () -> Optional.ofNullable(context.store().findIntactHead(shardId)),
        stored -> {
          stored
              .filter(current -> current.gapIndex() == 0)
              .ifPresent(current -> confirmedIndex = current.getStoredIndex());
          Stream.of(olderSample, newerSample)
              .filter(sample -> sample.isCurrent() && sample.index() <= confirmedIndex)
              .forEach(sample -> confirmTime(sample.timeNanos()));
          callback.run();
        },
        callback);
  }

  /** Returns whether this replica has committed entries to upload, or has yet to find that out. */
  boolean hasBacklog(long commitIndex) {
    return isActive() && uploadedIndex < commitIndex;
  }

  /**
   * Returns whether the replica should outlive its removal a little, to upload its last entries.
   */
  boolean needsLog() {
    return isActive()
        && Math.min(getLagNanos(), context.loop().nanoTime() - inactiveNanos)
            < MAX_REMOVAL_INTERVALS * getIntervalNanos();
  }

  /** Returns for how long the next cycle has been due, which is negative if it is not. */
  long getOverdueNanos() {
    return busy || !isActive() ? -1 : context.loop().nanoTime() - dueNanos;
  }

  /** Makes a cycle due that reloads the head, or starts one after the running cycle. */
  void requestSynchronization() {
    synchronizationDueNanos = context.loop().nanoTime();
    dueNanos = synchronizationDueNanos;
  }

  /** Returns the head if this replica leads and has read it since the last base, or else null. */
  @Nullable ShardHead findCurrentHead() {
    return shard.isLeader() && !busy && !isSynchronizationDue() ? head : null;
  }

  /** Returns whether the latest state is not restorable until the shard has a new base. */
  boolean lacksBase(ShardHead current) {
    return gapProbe.hasGap(current) || log.getBaseIndex() > current.getStoredIndex();
  }

  private boolean isSynchronizationDue() {
    return context.loop().nanoTime() - synchronizationDueNanos >= 0;
  }

  private long getIntervalNanos() {
    return context.settings().uploadInterval().toNanos();
  }

  void runCycle(Runnable callback) {
    busy = true;
    long nowNanos = context.loop().nanoTime();
    dueNanos = nowNanos + getIntervalNanos();
    Runnable finish =
        () -> {
          busy = false;
          updateRetention();
          callback.run();
        };
    if (head != null && !isSynchronizationDue()) {
      new Cycle(head, finish).start();
      return;
    }
    synchronizationDueNanos = nowNanos + context.settings().getCheckInterval().toNanos();
    long ownIndex = uploadedIndex;
    boolean mayFillGap = wasLeader && !leads && ownIndex > 0 && ownIndex >= log.getBaseIndex();
    context.submit(
        () -> {
          // Any gap that the head shows is then in the listing too.
          ShardHead current = writer.synchronizeHead();
          return Map.entry(current, mayFillGap && writer.hasGapAfter(ownIndex));
        },
        result -> {
          if (result.getValue()) {
            new Cycle(result.getKey(), finish).fillGap(ownIndex);
          } else {
            adoptHead(result.getKey());
            new Cycle(result.getKey(), finish).start();
          }
        },
        () -> handleFailure(finish));
  }

  private void adoptHead(ShardHead current) {
    head = current;
    uploadedIndex = current.lastIndex();
  }

  private void handleFailure(Runnable callback) {
    head = null;
    dueNanos = context.loop().nanoTime() + context.getRetryNanos();
    if (!leads && !leaderless) {
      targetIndex = 0;
    }
    callback.run();
  }

  /** The upload of the entries after {@code previous}. */
  private final class Cycle {
    private final ShardHead previous;
    private final Runnable callback;
    private final long startNanos = context.loop().nanoTime();
    private final long timeMs =
        shard.isLeader() ? shard.getCommittedUntilMs(log.getMajorityWallClockMs()) : 0;
    private final long commitIndex = log.getCommitIndex();
    private final List<byte[]> payloads = new ArrayList<>();
    private long previousIndex;
    private long firstIndex;
    private long lastTerm;
    private long sizeBytes;
    private @Nullable ShardRoute child;
    private boolean endsTerm;

    Cycle(ShardHead previous, Runnable callback) {
      this.previous = previous;
      this.callback = callback;
    }

    /** Uploads the entries after {@code index}, which a successor lacked. The head stays. */
    void fillGap(long index) {
      head = null;
      previousIndex = index;
      firstIndex = index + 1;
      readEntries();
    }

    void start() {
      previousIndex = previous.lastIndex();
      firstIndex = Math.max(previous.lastIndex(), log.getBaseIndex()) + 1;
      if (log.contradicts(new LogPosition(previous.lastTerm(), previous.lastIndex()))) {
        // The gap keeps a restore from joining the two histories.
        firstIndex = previous.getStoredIndex() + 2;
        LOG.error(
            "The backup of shard {} has another history at index {}, so this cluster was restored without 'cluster restore'",
            previous.shardId(),
            previous.lastIndex());
      }
      boolean followsGap = previous.lastIndex() > 0 && firstIndex > previous.lastIndex() + 1;
      if (firstIndex > commitIndex || (followsGap && !leads)) {
        targetIndex = 0;
        callback.run();
      } else {
        readEntries();
      }
    }

    private void readEntries() {
      long nextIndex = firstIndex + payloads.size();
      if (isFull() || !log.readEntries(nextIndex, commitIndex, this::addEntries)) {
        writeObject();
      }
    }

    private boolean isFull() {
      return endsTerm || child != null || sizeBytes >= context.getMaxObjectBytes();
    }

    private void addEntries(List<LogEntry> entries) {
      for (int i = 0; i < entries.size() && !isFull(); i++) {
        if (!payloads.isEmpty() && entries.get(i).term() != lastTerm) {
          endsTerm = true;
          break;
        }
        byte[] payload = SalvagedLog.getStateMachinePayload(entries.get(i));
        payloads.add(payload);
        sizeBytes += payload.length + 1L;
        lastTerm = entries.get(i).term();
        child = ShardReplica.findChildRoute(payload, ALL_HASHES);
      }
      readEntries();
    }

    private void writeObject() {
      if (payloads.isEmpty()) {
        wasLeader = false;
        callback.run();
        return;
      }
      long lastIndex = firstIndex + payloads.size() - 1;
      LogObject object =
          new LogObject(
              previous.shardId(),
              lastIndex,
              firstIndex,
              previousIndex,
              lastTerm,
              lastIndex == commitIndex ? timeMs : 0,
              child == null ? 0 : child.id(),
              child == null ? 0 : child.startHash());
      if (previousIndex < previous.lastIndex()) {
        context.submitUpload(
            sizeBytes,
            () -> context.store().writeEntries(object, payloads),
            unused -> {
              uploadedIndex = lastIndex;
              dueNanos = context.loop().nanoTime();
              callback.run();
            },
            () -> handleFailure(callback));
        return;
      }
      context.submitUpload(
          sizeBytes,
          () -> writer.appendEntries(previous, object, payloads),
          result -> {
            result.ifPresentOrElse(LogUploader.this::adoptHead, () -> head = null);
            if (result.isEmpty() || lastIndex < commitIndex) {
              dueNanos = context.loop().nanoTime();
            } else if (timeMs != 0 && !gapProbe.hasGap(result.get())) {
              confirmTime(startNanos);
            }
            callback.run();
          },
          () -> handleFailure(callback));
    }
  }
}
