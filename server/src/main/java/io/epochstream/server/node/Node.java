package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterIds;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.gateway.http.connection.RefusalCounts;
import io.epochstream.gateway.session.ShardDirectory;
import io.epochstream.protocol.Feature;
import io.epochstream.replication.ReplicationService;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.DeferrableWork;
import io.epochstream.runtime.LatencyBuckets;
import io.epochstream.server.backup.BackupEnvironment;
import io.epochstream.server.migration.StoppedHistoryFile;
import io.epochstream.server.salvage.SalvageEnvironment;
import io.epochstream.server.salvage.SalvageFiles;
import io.epochstream.server.salvage.SealedSnapshots;
import io.epochstream.shard.leader.Admission;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.wal.CorruptLogException;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of one node, connected to its log, store and peers. It owns no thread or socket. The
 * constructor, which blocks while it opens the log, and all methods run on the shard loop.
 */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final WriteAheadLog log;
  private final ShardContext shardContext;
  private final ReplicationService replication;
  private final LocalShardDirectory directory;
  private final ControlPlane controlPlane;
  private final NodeBackup backup;
  private final ErasureScheduler erasure;
  private final RefusalCounts httpRefusalCounts = new RefusalCounts();
  private final ClockMonitor clockMonitor;

  /**
   * Opens the log, and starts the stored replicas. {@code restoreFiles} must have its own temporary
   * files.
   */
  public Node(
      NodeEnvironment environment,
      MachineClock machineClock,
      BootWitness witness,
      NodeSettings settings,
      NodeIdentity identity,
      SalvageFiles salvageFiles,
      BackupEnvironment backupEnvironment,
      SalvageFiles restoreFiles) {
    ClusterMap map = ClusterMapFile.readMap(environment.disk());
    FeatureLevelGuard.checkMap(map, settings.featureLevels());
    log = openLog(environment, settings, identity, map);
    LostLogFile lostLog = openLostLog(environment, identity, map, log, salvageFiles);
    directory = new LocalShardDirectory(identity, environment.loop(), map);
    shardContext =
        new ShardContext(
            environment.loop(),
            environment.store(),
            environment.storeWriteExecutor(),
            environment.readExecutor(),
            environment.bulkReadExecutor(),
            settings.replica(),
            environment.disk()::getFreeBytes);

    shardContext.setClusterId(ClusterIds.getFeedId(identity.clusterId()));
    shardContext.setRestoreId(ClusterIds.getRestoreId(identity.clusterId()));
    shardContext.machineClock = () -> machineClock.readForNode(identity.nodeId());
    log.setDelayShareSource(shardContext::getDelayShare);
    if (!Feature.BOOT_WITNESS.isEnabledAt(map.getFeatureLevel().level())) {
      witness.clearBounds();
    }
    replication =
        new ReplicationService(
            environment.loop(),
            environment.network(),
            log,
            lostLog,
            witness,
            callback ->
                runBlocking(environment.storeFlushExecutor(), environment.store()::flush, callback),
            identity.clusterId(),
            identity.nodeId(),
            map.getReplicationFactor(),
            map::findAddress,
            settings.replication(),
            directory::setLeader);
    replication.setHistoryWriter(
        mutation ->
            runBlocking(
                environment.storeWriteExecutor(),
                () -> environment.store().write(List.of(mutation)),
                () -> {}));

    replication.setMachineNameSource(
        nodeId ->
            Optional.ofNullable(map.findNode(nodeId))
                .map(node -> node.info().machine())
                .orElse(""));
    new PeerClockFile(environment, machineClock, replication).start();
    replication.setPressureSource(() -> Admission.getNodePressure(shardContext));
    // A lightly loaded node has no packets to merge, and is not the cause.
    shardContext
        .getCpuPressure()
        .setCongestionSource(() -> replication.getCongestionShare() * shardContext.getDelayShare());
    replication.setDeferralShareSource(
        () ->
            shardContext
                .getCpuPressure()
                .getDeferralShare(DeferrableWork.BULK_READS, environment.loop().nanoTime()));
    replication.setLoadShareSource(shardContext::getDelayShare);
    replication.setOperationCountSource(shardContext::getAppliedOperationCount);
    replication.setSpareDiskSource(shardContext::getSpareDiskBytes);
    replication.setDiskExhaustionCheck(shardContext::isDiskExhausted);
    replication.setFreeSpaceSource(shardContext::isDiskFull, shardContext::measureFreeSpace);
    FeatureLevelGuard.followLevel(
        environment.loop(), map, settings.featureLevels(), shardContext, replication);
    ControlContext context =
        new ControlContext(
            identity.nodeId(),
            environment.loop(),
            map,
            new ControlClient(environment.loop(), environment.network(), identity.clusterId()),
            replication,
            settings.controller());
    // Replicas and compactions read blocks on other threads as soon as they start.
    Scrubber scrubber = environment.store().enableRepair();
    LocalReplicas replicas =
        new LocalReplicas(context, environment, log, lostLog, shardContext, directory);
    lostLog.setCompletenessCheck(replicas::hasRecoveredFromLoss);
    if (StoppedHistoryFile.existsOn(environment.disk())) {
      LOG.error("No replica starts, because {}", StoppedHistoryFile.PROBLEM);
    } else {
      replicas.startStoredReplicas(identity.createsShards());
    }
    shardContext.startTimer();
    SalvageEnvironment salvage =
        new SalvageEnvironment(
            context,
            salvageFiles,
            new SealedSnapshots(
                environment.loop(),
                environment.disk(),
                environment.store(),
                environment.storeWriteExecutor(),
                environment.bulkReadExecutor()),
            environment.storeWriteExecutor(),
            environment.bulkReadExecutor(),
            settings.replica());
    backup =
        new NodeBackup(
            salvage,
            backupEnvironment,
            restoreFiles,
            identity.clusterId(),
            environment.disk(),
            replicas,
            shardContext.counters);
    shardContext.setObjectTier(backup.tier);
    erasure =
        new ErasureScheduler(
            environment,
            log,
            replication,
            shardContext,
            backupEnvironment.settings().getErasureStep());
    Optional.ofNullable(backupEnvironment.offloadAfter()).ifPresent(erasure::releaseOldLog);
    controlPlane =
        new ControlPlane(
            context,
            environment,
            identity,
            settings.featureLevels(),
            replicas,
            lostLog,
            shardContext,
            salvage,
            backup,
            scrubber);
    clockMonitor = new ClockMonitor(environment.loop(), identity.node(), map, replication);
    if (identity.createsShards()) {
      NodeIdentity initialized = identity.withCreatedShards().withPreviousStamp(null);
      log.whenDurable(
          log.getAppendedPosition(),
          () ->
              runBlocking(
                  environment.logExecutor(),
                  () -> initialized.writeTo(environment.disk()),
                  () -> LOG.debug("Created the founding replicas")));
    }
  }

  /** Opens the log, which is the last part of the data directory to get a new stamp. */
  private static WriteAheadLog openLog(
      NodeEnvironment environment, NodeSettings settings, NodeIdentity identity, ClusterMap map) {
    Map<Integer, Long> appliedIndexes = new TreeMap<>();
    ShardRow.readAll(environment.store())
        .forEach(row -> appliedIndexes.put(row.route().id(), row.appliedIndex()));
    // Only an entry that peers have committed can reach the store before the log.
    Map<Integer, Long> requiredIndexes = map.getNodes().size() == 1 ? appliedIndexes : Map.of();

    WriteAheadLog log =
        WriteAheadLog.open(
            environment.disk(),
            identity.toStorageOwner(),
            environment.loop(),
            environment.logExecutor(),
            environment.bulkReadExecutor(),
            settings.logSegmentBytes(),
            requiredIndexes,
            (groupId, marker) ->
                appliedIndexes.getOrDefault(groupId, 0L) >= marker.index()
                    || (!appliedIndexes.isEmpty() && !hostsShard(map, groupId, identity.nodeId())));

    if (log.getGroupIds().isEmpty()
        && appliedIndexes.values().stream().anyMatch(index -> index > 0)) {
      log.close();
      throw new CorruptLogException("the log is missing, but store/ has shards");
    }
    log.enableBlockCopies(environment.logCopyExecutor(), settings.slowSyncNanos());
    if (identity.previousStamp() != null) {
      identity.withPreviousStamp(null).initializeDisk(environment.disk(), map.listRecords());
    }
    return log;
  }

  /** The controller's state is not in the store, and a removed replica has none. */
  private static boolean hostsShard(ClusterMap map, int groupId, int nodeId) {
    return map.getShards().stream()
        .anyMatch(
            shard ->
                shard.id() == groupId
                    && !shard.isController()
                    && shard.membership().contains(nodeId));
  }

  /** An empty log is a lost one, unless the node is new. */
  private static LostLogFile openLostLog(
      NodeEnvironment environment,
      NodeIdentity identity,
      ClusterMap map,
      WriteAheadLog log,
      SalvageFiles salvageFiles) {
    LostLogFile file = new LostLogFile(environment.disk(), environment.storeFlushExecutor());
    if (!log.getGroupIds().isEmpty()) {
      return file;
    }
    SalvageFiles.Entry damaged =
        salvageFiles.listEntries().stream()
            .filter(entry -> !entry.replaced())
            .findFirst()
            .orElse(null);
    if (damaged != null) {
      try (ScannedLog scanned = new ScannedLog(damaged.logDisk(), damaged.owner())) {
        file.recordDamage(scanned);
      }
    } else if (!identity.createsShards()
        && map.getShards().stream()
            .anyMatch(shard -> shard.membership().contains(identity.nodeId()))) {
      file.recordErasure();
    }
    return file;
  }

  private static void runBlocking(
      BlockingExecutor executor, Runnable operation, Runnable callback) {
    executor.submit(Executors.callable(operation, true), unused -> callback.run());
  }

  public ShardDirectory getDirectory() {
    return directory;
  }

  LatencyBuckets getLogSyncLatency() {
    return log.getSyncLatency();
  }

  public ReplicationService getReplication() {
    return replication;
  }

  public ControlPlane getControlPlane() {
    return controlPlane;
  }

  RefusalCounts getHttpRefusalCounts() {
    return httpRefusalCounts;
  }

  public ShardContext getShardContext() {
    return shardContext;
  }

  public ClockMonitor getClockMonitor() {
    return clockMonitor;
  }

  /**
   * Returns whether the node is a member, its disk responds, each of its voting replicas has
   * recovered and counts in its leader's quorums, and its wall clock agrees with its peers'. After
   * a start under load, it must also have warmed up.
   */
  public boolean isReady() {
    return findReadinessProblem() == null;
  }

  @Nullable String findReadinessProblem() {
    if (replication.isDiskStalled()) {
      return "an fsync of the log has stalled";
    }
    if (replication.isExcludedForDiskSpace()) {
      return "the node's disk is full, so writes may fail if another node stops";
    }
    String clockProblem = clockMonitor.findProblem();
    if (clockProblem != null) {
      return clockProblem;
    }
    if (!controlPlane.isReady()) {
      return "the node is not a member, or a replica is recovering, suspended, catching up or without a leader; see 'epochstream cluster status'";
    }
    // The next step of a rolling restart would hand its load to code that is not compiled yet.
    return replication.isRegainingLeadership() && shardContext.getDelayShare() > 0
        ? "the node is warming up under load, and has not yet taken back its leaderships"
        : null;
  }

  /**
   * Returns the age of the oldest commit that this node has yet to back up, or null without an
   * object store.
   */
  public @Nullable Duration findBackupLag() {
    return backup.findLag();
  }

  /**
   * Backs up the last commits, hands over leadership and writes a checkpoint, then runs {@code
   * callback}.
   */
  public void shutDown(Runnable callback) {
    controlPlane.stopReconciling();
    erasure.close();
    backup.shutDown(
        () ->
            replication.shutdown(
                () -> {
                  shardContext.close();
                  controlPlane.close(callback);
                }));
  }

  /**
   * Closes the log's files and the object store. Call it on any thread, after the loop and the
   * executors have stopped.
   */
  public void closeLog() {
    backup.closeStore();
    log.close();
  }
}
