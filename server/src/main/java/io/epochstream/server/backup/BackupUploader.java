package io.epochstream.server.backup;

import io.epochstream.controller.ControlContext;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.replica.CommittedLog;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.Disk;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node's part of the continuous backup. No write or read waits for it. It holds a bounded
 * number of objects in memory, and the log keeps entries for it only within a limit, after which
 * the shard needs a new base. Owned by the shard loop.
 */
public final class BackupUploader {
  private static final Logger LOG = LoggerFactory.getLogger(BackupUploader.class);
  private static final int MAX_CONCURRENT_CYCLES = 8;
  private static final long FLUSH_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long FLUSH_POLL_NANOS = 10_000_000;

  private final ControlContext control;
  private final UploadContext context;
  private final NodeTier tier;
  private final int maxNameBytes;
  private final ConfirmedTimeFile timeFile;
  private final IntFunction<@Nullable ShardReplica> shards;
  private final Map<Integer, LogUploader> uploaders = new TreeMap<>();

  /** A base that a restore lacks has its own slot, so that it never waits for a routine one. */
  private final BaseSlot urgentSlot = new BaseSlot();

  private final BaseSlot routineSlot = new BaseSlot();
  private int cycleCount;
  private boolean checkingHead;
  private boolean collecting;
  private long collectionDueNanos;

  /** The number of rebuilds in the map when the last successful collection began. */
  private int recordedRebuildCount;

  private int recordedNameLimit;

  private boolean dispatchRequested;
  private boolean closed;

  /** Starts the uploads. {@code shards} returns the local replica with an id, if any. */
  public BackupUploader(
      ControlContext control,
      BackupEnvironment environment,
      BackupStore store,
      Disk disk,
      int maxNameBytes,
      ShardCounters counters,
      NodeTier tier,
      IntFunction<@Nullable ShardReplica> shards) {
    this.control = control;
    this.shards = shards;
    this.tier = tier;
    this.maxNameBytes = maxNameBytes;
    timeFile = new ConfirmedTimeFile(control.loop(), environment, disk);
    context = new UploadContext(control, environment, store, counters);
    collectionDueNanos = control.loop().nanoTime();
    control.loop().execute(this::runTick);
  }

  /** Returns the age of the oldest commit that this node is responsible for and a restore lacks. */
  public Duration getLag() {
    return Duration.ofNanos(
        uploaders.values().stream().mapToLong(LogUploader::getLagNanos).reduce(0, Math::max));
  }

  /** Returns whether the deletion of a removed replica should wait. That takes at most 12 s. */
  public boolean needsLog(int shardId) {
    LogUploader uploader = uploaders.get(shardId);
    return uploader != null && uploader.needsLog();
  }

  /**
   * Uploads the entries that are committed now, for at most 2 s, and then runs {@code callback}.
   */
  public void flushLogs(Runnable callback) {
    updateUploaders();
    Map<LogUploader, Long> commitIndexes = new LinkedHashMap<>();
    for (LogUploader uploader : uploaders.values()) {
      commitIndexes.put(uploader, uploader.log.getCommitIndex());
      uploader.requestSynchronization();
    }
    requestDispatch();
    awaitUploads(commitIndexes, control.loop().nanoTime() + FLUSH_TIMEOUT_NANOS, callback);
  }

  private void awaitUploads(
      Map<LogUploader, Long> commitIndexes, long deadlineNanos, Runnable callback) {
    commitIndexes.entrySet().removeIf(entry -> !entry.getKey().hasBacklog(entry.getValue()));
    if (commitIndexes.isEmpty() || control.loop().nanoTime() - deadlineNanos >= 0) {
      callback.run();
    } else {
      control
          .loop()
          .schedule(FLUSH_POLL_NANOS, () -> awaitUploads(commitIndexes, deadlineNanos, callback));
    }
  }

  /** Starts no further upload, and releases the snapshots. */
  public void close() {
    closed = true;
    urgentSlot.releaseSlot();
    routineSlot.releaseSlot();
  }

  private void runTick() {
    if (!closed) {
      control.loop().schedule(context.getRetryNanos(), this::runTick);
      sealReplacedShards();
      updateUploaders();
      urgentSlot.releaseIfStalled();
      routineSlot.releaseIfStalled();
      dispatchUploads();
      checkNextHead();
      recordConfirmedTime();
      recordNameLimit();
      collectIfDue();
      tier.runTick(leadsController());
    }
  }

  /** A majority that was declared lost may reach the store, but no node that knows the rebuild. */
  private void sealReplacedShards() {
    uploaders.forEach(
        (shardId, uploader) -> {
          if (uploader.isReplaced() && uploader.log.isUsable()) {
            LOG.error(
                "Shard {} stops, because the backup shows that a rebuild has replaced it", shardId);
            control.replication().getReplacer().sealGroup(shardId);
          }
        });
  }

  private void updateUploaders() {
    uploaders.values().removeIf(uploader -> !uploader.log.isUsable());
    for (GroupStatus status : control.replication().getGroupStatuses()) {
      ShardReplica shard = shards.apply(status.shardId());
      CommittedLog log = control.replication().getCommittedLog(status.shardId());
      if (shard != null && log.isUsable()) {
        uploaders
            .computeIfAbsent(
                status.shardId(),
                unused -> new LogUploader(context, shard, log, timeFile.getConfirmedNanos()))
            .runTick(status.leaderId());
      }
    }
  }

  private void checkNextHead() {
    if (checkingHead || closed) {
      return;
    }
    uploaders.values().stream()
        .map(uploader -> Map.entry(uploader, uploader.getCheckOverdueNanos()))
        .filter(entry -> entry.getValue() >= 0)
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            entry -> {
              checkingHead = true;
              entry
                  .getKey()
                  .checkHead(
                      () -> {
                        checkingHead = false;
                        checkNextHead();
                      });
            });
  }

  /** The time stays while the node has no usable replica, as at its start. */
  private void recordConfirmedTime() {
    long nowNanos = control.loop().nanoTime();
    uploaders.values().stream()
        .mapToLong(uploader -> nowNanos - uploader.getConfirmedNanos())
        .max()
        .ifPresent(ageNanos -> timeFile.setConfirmedNanos(nowNanos - ageNanos));
  }

  private void requestDispatch() {
    if (!dispatchRequested) {
      dispatchRequested = true;
      control.loop().executeAfterPoll(this::dispatchUploads);
    }
  }

  private void dispatchUploads() {
    dispatchRequested = false;
    if (closed) {
      return;
    }
    uploaders.values().forEach(this::startBaseIfDue);
    uploaders.values().stream()
        .map(uploader -> Map.entry(uploader, uploader.getOverdueNanos()))
        .filter(entry -> entry.getValue() >= 0)
        .sorted(Map.Entry.<LogUploader, Long>comparingByValue().reversed())
        .limit(MAX_CONCURRENT_CYCLES - cycleCount)
        .forEachOrdered(
            entry -> {
              cycleCount++;
              entry
                  .getKey()
                  .runCycle(
                      () -> {
                        cycleCount--;
                        requestDispatch();
                      });
            });
  }

  private void startBaseIfDue(LogUploader uploader) {
    ShardHead head = uploader.findCurrentHead();
    if (head == null
        || uploader.shard.isSplitting()
        || !uploader.log.isUsable()
        || uploader.equals(urgentSlot.source)) {
      return;
    }
    boolean isUrgent = uploader.lacksBase(head);
    BaseSlot slot = isUrgent ? urgentSlot : routineSlot;
    if (slot.source == null && (isUrgent || isBaseOutdated(uploader, head))) {
      slot.startUpload(uploader, head.base());
    }
  }

  /**
   * A base ends the need for the log before it, which bounds a restore's time and the retention.
   */
  private boolean isBaseOutdated(LogUploader uploader, ShardHead head) {
    BackupSettings settings = context.settings();
    BaseId base = head.base();
    return base == null
        || head.gapIndex() != 0
        || base.endHash() != uploader.shard.getRoute().endHash()
        || head.logBytes() >= Math.max(settings.minBaseLogBytes(), head.baseBytes())
        || (head.lastIndex() > base.index()
            && uploader.log.getMajorityWallClockMs() - base.timeMs()
                >= settings.getMaxBaseAge().toMillis());
  }

  /** A restored cluster must admit the names from before the limit was lowered. */
  private void recordNameLimit() {
    int highestLimit = control.map().getHighestNameLimit();
    if (highestLimit > Math.max(maxNameBytes, recordedNameLimit)) {
      recordedNameLimit = highestLimit;
      context.submit(
          () -> {
            context.store().writeNameLimit(highestLimit);
            return true;
          },
          unused -> {},
          () -> recordedNameLimit = 0);
    }
  }

  private boolean leadsController() {
    GroupStatus status = control.replication().getGroupStatus(control.map().getControllerId());
    return status != null && status.leaderId() == control.nodeId();
  }

  /** The controller's leader records rebuilds, and deletes the expired objects of all shards. */
  private void collectIfDue() {
    int controllerId = control.map().getControllerId();
    long nowNanos = control.loop().nanoTime();
    int rebuildCount = control.map().getRebuilds().size();
    if (collecting
        || !leadsController()
        || (nowNanos - collectionDueNanos < 0 && rebuildCount == recordedRebuildCount)) {
      return;
    }
    collecting = true;
    collectionDueNanos = nowNanos + context.settings().getCheckInterval().toNanos();
    long horizonMs =
        control.replication().getCommittedLog(controllerId).getMajorityWallClockMs()
            - context.settings().retention().toMillis();
    int rotation = control.loop().getRandom().nextInt();
    SuccessorRecorder successors = new SuccessorRecorder(context.store(), control.map());
    context.submit(
        () -> {
          context.store().objects.deleteAbandonedWrites(context.settings().getErasureStep());
          boolean wroteHead = successors.recordSuccessors();
          new BackupCollector(context.store(), context.getShardExecutor())
              .deleteExpiredObjects(horizonMs, rotation);
          return wroteHead;
        },
        wroteHead -> {
          if (wroteHead) {
            // A replaced leader's running upload can overwrite that head. The random delay keeps
            // the next pass from meeting the same phase of its upload cycle.
            long intervalNanos = context.settings().uploadInterval().toNanos();
            collectionDueNanos =
                control.loop().nanoTime() + intervalNanos + Math.floorMod(rotation, intervalNanos);
          }
          collecting = false;
          recordedRebuildCount = rebuildCount;
        },
        () -> {
          collecting = false;
          collectionDueNanos = context.recordCollectionFailure(collectionDueNanos);
        });
  }

  /** Holds at most one pinned snapshot. */
  private final class BaseSlot {
    private @Nullable LogUploader source;
    private @Nullable BaseUploader upload;

    /** Identifies the latest request for a snapshot. */
    private int requestNumber;

    void startUpload(LogUploader uploader, @Nullable BaseId previous) {
      source = uploader;
      int number = ++requestNumber;
      ShardRoute route = uploader.shard.getRoute();
      uploader.log.openSnapshot(
          snapshot -> {
            // A split that was applied meanwhile leaves the snapshot's range unknown.
            if (number != requestNumber
                || snapshot.getIndex() == 0
                || !route.equals(uploader.shard.getRoute())) {
              snapshot.close();
              if (number == requestNumber) {
                releaseSlot();
              }
              return;
            }
            BaseId base =
                new BaseId(
                    route.id(),
                    snapshot.getIndex(),
                    route.startHash(),
                    route.endHash(),
                    uploader.log.getMajorityWallClockMs(),
                    control.loop().getRandom().nextInt(Integer.MAX_VALUE));
            upload =
                new BaseUploader(
                    context,
                    base,
                    previous,
                    uploader.log.getHistory(snapshot.getIndex()),
                    tier.listPreviousUrls(),
                    snapshot,
                    () -> {
                      releaseSlot();
                      uploader.requestSynchronization();
                      requestDispatch();
                    });
            upload.uploadNextObject();
          });
    }

    /**
     * A replica that discards its state, which a leader never does, drops the snapshot's callback.
     */
    void releaseIfStalled() {
      if (upload != null) {
        upload.abandonIfStalled();
      } else if (source != null && !source.shard.isLeader()) {
        releaseSlot();
      }
    }

    void releaseSlot() {
      requestNumber++;
      source = null;
      if (upload != null) {
        upload.close();
        upload = null;
      }
    }
  }
}
