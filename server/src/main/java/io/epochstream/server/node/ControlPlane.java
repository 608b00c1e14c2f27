package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstream.controller.ClusterHealth;
import io.epochstream.controller.ClusterHealth.GroupHealth;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.ControllerReplica;
import io.epochstream.controller.FailureReporter;
import io.epochstream.controller.HealthProbe;
import io.epochstream.controller.RejoinRequester;
import io.epochstream.controller.UpgradeFinalizer;
import io.epochstream.controller.ZoneRequester;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NameLimitRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlMessage.Accepted;
import io.epochstream.controller.network.ControlMessage.Refused;
import io.epochstream.controller.network.ControlMessage.Unavailable;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.MetadataRelay;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.controller.rebuild.BackupSourceChecker;
import io.epochstream.controller.rebuild.BackupSourceFinder;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.controller.rebuild.RebuildRound;
import io.epochstream.controller.rebuild.RestoreCompleter;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.Pressure;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.server.migration.StoppedHistoryFile;
import io.epochstream.server.salvage.LogServer;
import io.epochstream.server.salvage.SalvageEnvironment;
import io.epochstream.server.salvage.SalvageRunner;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.Scrubber;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in running the cluster: it serves control connections and operators' requests.
 * Owned by the shard loop.
 */
public final class ControlPlane {
  private final ControlContext context;
  private final String clusterId;
  private final VersionRange featureLevels;
  private final LocalReplicas replicas;
  private final MetadataRelay relay;

  private final LostLogFile lostLog;
  private final ClusterMapFile mapFile;
  private final ReplicaReconciler reconciler;

  private final RebuildExecutor rebuilds;
  private final RestoreCompleter restoreCompleter;
  private final NodeSurveyor surveyor;
  private final LogServer logServer;
  private final BackupSourceFinder backupSources;
  private final BackupSourceChecker backupChecker;

  /** Whether a {@link StoppedHistoryFile} isolates this node. */
  private final boolean isHistoryStopped;

  private final FailureReporter failureReporter;
  private final LoadMonitor loadMonitor;
  private final DiskSpaceMonitor diskMonitor;
  private final HealthProbe healthProbe;
  private final @Nullable ScrubScheduler scrubScheduler;
  private final @Nullable RowRepairer rowRepairer;
  private final RejoinRequester rejoinRequester;
  private final ZoneRequester zoneRequester;
  private @Nullable QuarantineMonitor quarantineMonitor;
  private @Nullable ReaderBalancer readerBalancer;
  private @Nullable String configuredMachine;

  ControlPlane(
      ControlContext context,
      NodeEnvironment environment,
      NodeIdentity identity,
      VersionRange featureLevels,
      LocalReplicas replicas,
      LostLogFile lostLog,
      ShardContext shardContext,
      SalvageEnvironment salvageEnvironment,
      NodeBackup backup,
      @Nullable Scrubber scrubber) {
    backupSources = backup.sourceFinder;
    backupChecker = backup.sourceChecker;
    this.context = context;
    this.featureLevels = featureLevels;
    this.replicas = replicas;
    this.lostLog = lostLog;
    clusterId = identity.clusterId();
    relay =
        new MetadataRelay(
            context.loop(),
            environment.network(),
            context.map(),
            clusterId,
            identity.node(),
            context.settings().seeds());

    mapFile =
        new ClusterMapFile(
            identity::createMapFile,
            context.map(),
            environment.disk(),
            context.loop(),
            environment.storeFlushExecutor());
    SalvageRunner salvages = new SalvageRunner(salvageEnvironment, backup.restorer);
    rebuilds =
        new RebuildExecutor(
            context,
            replicas,
            salvageEnvironment.snapshots(),
            new ShardBuilder(
                context,
                environment,
                shardContext,
                replicas,
                salvages,
                salvageEnvironment.snapshots(),
                backup.restorer,
                this::requestPass));
    rowRepairer =
        scrubber == null
            ? null
            : new RowRepairer(context, replicas, environment, scrubber, backup, salvages);
    surveyor =
        new NodeSurveyor(
            salvageEnvironment,
            replicas,
            rebuilds,
            lostLog,
            salvages,
            new ReplicaVerifier(environment, rowRepairer),
            new DamagePreview(environment, rowRepairer));
    logServer =
        new LogServer(
            environment.disk(),
            identity.toStorageOwner(),
            salvageEnvironment.files(),
            environment.bulkReadExecutor());
    reconciler = new ReplicaReconciler(context, replicas, mapFile, lostLog, rebuilds, backup);
    relay.setAbsentVoterSource(
        () ->
            context.replication().getGroupStatuses().stream()
                .flatMap(status -> status.listAbsentVoterIds().stream())
                .filter(nodeId -> nodeId != context.nodeId())
                .distinct());
    restoreCompleter = new RestoreCompleter(context, lostLog, this::createController);
    failureReporter = new FailureReporter(context);
    loadMonitor = new LoadMonitor(context, replicas);
    diskMonitor = new DiskSpaceMonitor(context, replicas, shardContext);
    healthProbe = new HealthProbe(context);
    scrubScheduler =
        scrubber == null
            ? null
            : new ScrubScheduler(context.loop(), environment.bulkReadExecutor(), scrubber);
    if (rowRepairer != null) {
      shardContext.setTickListener(rowRepairer::runTick);
    }
    rejoinRequester = new RejoinRequester(context, identity.node(), identity.removalVersion());
    zoneRequester = new ZoneRequester(context, identity.node().zone());
    isHistoryStopped = StoppedHistoryFile.existsOn(environment.disk());
    if (isHistoryStopped) {
      stopReconciling();
      relay.close();
      context.replication().disconnectPeers();
    }
  }

  public int getDamagedRowCount() {
    return rowRepairer == null ? 0 : rowRepairer.getDamagedRowCount();
  }

  public long getRepairedRowCount() {
    return rowRepairer == null ? 0 : rowRepairer.getRepairedRowCount();
  }

  long getScrubbedBytes() {
    return scrubScheduler == null ? 0 : scrubScheduler.getVerifiedBytes();
  }

  private void requestPass() {
    reconciler.requestPass();
  }

  void monitorQuarantine(Quarantine quarantine, BlockingExecutor executor) {
    quarantineMonitor = new QuarantineMonitor(context, quarantine, executor, this::isReady);
  }

  void balanceReaders(List<IoWorker> workers, BooleanSupplier hasSpareCpu, boolean hasTls) {
    readerBalancer = new ReaderBalancer(context, workers, hasSpareCpu, hasTls);
  }

  /** Sets the value of {@code --machine}, which an earlier release may have stored with U+FFFD. */
  void setConfiguredMachine(@Nullable String machine) {
    configuredMachine = machine;
  }

  /** Returns the handler for an inbound control connection. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return new ControlSession(
        context.loop(),
        connection,
        clusterId,
        FeatureLevelGuard.guardJoins(context.map()::getFeatureLevel, this::handleRequest),
        isHistoryStopped ? null : relay);
  }

  public ClusterMap getMap() {
    return context.map();
  }

  /**
   * Passes this node's view of the cluster to {@code callback}, with the controller's statistics if
   * it answers. The supplier takes time in proportion to the cluster's size, and may run on any
   * thread.
   */
  public void fetchStatus(Consumer<Supplier<ClusterStatus>> callback) {
    var pings = healthProbe.pingMembers();
    sendOperatorRequest(
        new ControlMessage.GetStatistics(),
        controllerReply -> {
          var unused =
              pings.thenAccept(
                  replies -> {
                    List<MetadataRecord> records = context.map().listRecords();
                    callback.accept(() -> createStatus(records, replies, controllerReply));
                  });
        });
  }

  /**
   * Counts the groups without a reachable leader, among those that this node has reason to check.
   */
  CompletableFuture<Integer> countUnavailableGroups() {
    return healthProbe
        .pingLeaderlessGroups(failureReporter.listMisrecordedNodeIds())
        .thenApply(
            replies ->
                replies.isEmpty()
                    ? 0
                    : new ClusterHealth(context.map(), replies, /* controller= */ null)
                        .countGroups(GroupHealth.UNAVAILABLE));
  }

  /** Counts the shards that this node leads and that refuse records for lack of disk space. */
  long countStorageFullShards() {
    return listLedGroupIds().stream()
        .filter(groupId -> !context.map().isControllerId(groupId))
        .map(replicas::findGroup)
        .filter(group -> group != null && group.getFollowerPressure() == Pressure.DISK_FULL)
        .count();
  }

  DiskState getDiskState() {
    return diskMonitor.getState();
  }

  /** Passes {@link Accepted} to {@code callback} once the controller has committed the state. */
  public void setNodeState(int nodeId, NodeRecord.State state, Consumer<ControlMessage> callback) {
    setNodeState(List.of(nodeId), state, callback);
  }

  /** Changes all of {@code nodeIds}. A refusal changes none. */
  void setNodeState(
      List<Integer> nodeIds, NodeRecord.State state, Consumer<ControlMessage> callback) {
    sendOperatorRequest(new ControlMessage.SetNodeState(nodeIds, state), callback);
  }

  /** Replies before the operator's command times out, even if all voters are silent. */
  private void sendOperatorRequest(ControlMessage request, Consumer<ControlMessage> callback) {
    context
        .client()
        .sendHedgedToLeader(context.map(), context.map().getControllerId(), request, callback);
  }

  /** Runs one {@link RebuildRound}, and passes its report to {@code callback}. */
  public void runRebuildRound(RebuildRequest request, Consumer<RebuildReport> callback) {
    if (isHistoryStopped) {
      callback.accept(RebuildReport.of(RebuildReport.State.REFUSED, StoppedHistoryFile.PROBLEM));
      return;
    }
    new RebuildRound(
            context, request, backupSources, backupChecker, this::createController, callback)
        .start();
  }

  private void createController(Rebuild.Group group) {
    rebuilds.createController(group);
    requestPass();
  }

  private void storeRebuild(Rebuild rebuild, Consumer<ControlMessage> callback) {
    context.map().mergeRecord(rebuild);
    lostLog.excludeNewGroups(
        rebuild.id(),
        () ->
            mapFile.saveAll(
                () ->
                    callback.accept(
                        context.map().getControllerId() == rebuild.id()
                            ? new Accepted()
                            : new Refused("a later rebuild exists"))));
  }

  /** Passes the cluster's highest name limit to {@code callback}, once it is on the disk. */
  void recordNameLimit(int maxNameBytes, IntConsumer callback) {
    ClusterMap map = context.map();
    if (map.mergeRecord(new NameLimitRecord(maxNameBytes))) {
      mapFile.saveAll(() -> callback.accept(map.getHighestNameLimit()));
    } else {
      callback.accept(map.getHighestNameLimit());
    }
  }

  /** Runs an {@link UpgradeFinalizer}, which passes its result to {@code callback}. */
  public void finalizeUpgrade(Consumer<ControlMessage> callback) {
    new UpgradeFinalizer(context, callback).start();
  }

  private void storeFeatureLevel(FeatureLevelRecord level, Consumer<ControlMessage> callback) {
    if (level.admits(featureLevels)) {
      context.map().mergeRecord(level);
      mapFile.saveAll(() -> callback.accept(new Accepted()));
    } else {
      callback.accept(new Refused(level.describeRefusal(featureLevels)));
    }
  }

  boolean isReady() {
    return requireNonNull(context.map().findNode(context.nodeId())).state()
            != NodeRecord.State.REMOVED
        && !isHistoryStopped
        && reconciler.isReady();
  }

  /** Stops changing replicas. The relay continues, so that clients still learn of new routes. */
  void stopReconciling() {
    reconciler.close();
    restoreCompleter.close();
    failureReporter.close();
    loadMonitor.close();
    diskMonitor.close();
    Optional.ofNullable(scrubScheduler).ifPresent(ScrubScheduler::close);
    rejoinRequester.close();
    zoneRequester.close();
    if (readerBalancer != null) {
      readerBalancer.close();
      readerBalancer = null;
    }
  }

  void close(Runnable callback) {
    relay.close();
    mapFile.saveChanges(callback);
  }

  /** A node that cannot sync its log counts in no quorum, so it must not pass as up. */
  private void answerPing(Consumer<ControlMessage> callback) {
    if (context.replication().isDiskStalled()) {
      callback.accept(new Unavailable("the disk of node " + context.nodeId() + " has stalled"));
      return;
    }
    context
        .replication()
        .probeDisk(
            () ->
                callback.accept(
                    new ControlMessage.Pong(
                        context.hasRecoveringVoter(),
                        getDiskState(),
                        listLedGroupIds(),
                        context.listSuspendedNodeIds(),
                        featureLevels,
                        context.replication().isSlow())));
  }

  private List<Integer> listLedGroupIds() {
    return context.replication().getGroupStatuses().stream()
        .filter(status -> status.leaderId() == context.nodeId())
        .map(GroupStatus::shardId)
        .toList();
  }

  private ClusterStatus createStatus(
      List<MetadataRecord> records,
      Map<Integer, ControlMessage> replies,
      ControlMessage controllerReply) {
    ClusterMap map = new ClusterMap();
    records.forEach(map::mergeRecord);
    return ClusterStatus.fromHealth(
        clusterId,
        new ClusterHealth(
            map,
            replies,
            controllerReply instanceof ControlMessage.Statistics statistics ? statistics : null),
        context.settings().planner().shardsPerNode());
  }

  private void handleRequest(ControlMessage request, Consumer<ControlMessage> callback) {
    ControllerReplica controller = replicas.getController();
    if (isHistoryStopped) {
      callback.accept(
          new Unavailable("node " + context.nodeId() + " has a stopped history of the cluster"));
    } else if (request instanceof ControlMessage.Join join) {
      resolveMachineName(
          join.node(), candidate -> callback.accept(answerJoin(join.node(), candidate)));
    } else if (request instanceof ControlMessage.ConfirmMachine query
        && query.nodeId() == context.nodeId()
        && configuredMachine != null
        && configuredMachine.indexOf('\uFFFD') < 0) {
      callback.accept(
          configuredMachine.equals(query.machine())
              ? new Accepted()
              : new Refused("node " + context.nodeId() + " has --machine=" + configuredMachine));
    } else if (request instanceof ControlMessage.Ping ping && ping.nodeId() == context.nodeId()) {
      answerPing(callback);
    } else if (request instanceof ControlMessage.GetReaderLoad query
        && query.nodeId() == context.nodeId()
        && readerBalancer != null
        && isReady()
        && !context.replication().isIsolated()) {
      callback.accept(readerBalancer.describeLoad());
    } else if (request instanceof ControlMessage.ConfirmLearner learner
        && learner.nodeId() == context.nodeId()) {
      callback.accept(new Accepted());
    } else if (request instanceof ControlMessage.StoreNode store
        && store.recipientId() == context.nodeId()) {
      context.map().mergeRecord(store.node());
      mapFile.saveNewNodes(() -> callback.accept(new Accepted()));
    } else if (request instanceof ControlMessage.SurveyNode survey
        && survey.nodeId() == context.nodeId()) {
      surveyor.handleSurvey(survey, callback);
    } else if (request instanceof ControlMessage.StoreRebuild store) {
      storeRebuild(store.rebuild(), callback);
    } else if (request instanceof ControlMessage.StoreFeatureLevel store
        && store.nodeId() == context.nodeId()) {
      storeFeatureLevel(store.level(), callback);
    } else if (request instanceof ControlMessage.RepairRow repair
        && repair.nodeId() == context.nodeId()
        && rowRepairer != null) {
      rowRepairer.answerRequest(repair, callback);
    } else if (request instanceof ControlMessage.ListLogs) {
      logServer.listLogs(callback);
    } else if (request instanceof ControlMessage.ReadLogFile read) {
      logServer.readFile(read, callback);
    } else if (request instanceof ControlMessage.ConfirmRemoval removal) {
      answerAsConfirmedLeader(removal.groupId(), () -> answerRemoval(removal), callback);
    } else if (request instanceof ControlMessage.ConfirmAbsence absence) {
      answerAsConfirmedLeader(absence.groupId(), () -> answerAbsence(absence), callback);
    } else if (request instanceof ControlMessage.StartReplica start) {
      reconciler.startRequestedReplica(start.group());
      callback.accept(new Accepted());
    } else if (request instanceof ControlMessage.ConfirmIntact && quarantineMonitor != null) {
      quarantineMonitor.confirmIntact(callback);
    } else if (request instanceof ControlMessage.ControllerRequest controllerRequest
        && controller != null) {
      controller.handleRequest(controllerRequest, callback);
    } else {
      callback.accept(new Unavailable("node " + context.nodeId() + " does not serve the request"));
    }
  }

  /**
   * A known address regains its id without the controller, which may itself be waiting for that
   * node. This includes a removed node: a restarted replica probes it unless a checkpoint or a peer
   * shows that its removal has committed.
   */
  private ControlMessage answerJoin(NodeInfo joiningNode, NodeInfo candidate) {
    NodeRecord member = context.map().findNodeAt(joiningNode.address());
    if (member != null) {
      NodeInfo node = member.info();
      return NodeIdentity.matchesMachine(node, joiningNode.machine())
          ? new ControlMessage.Joined(clusterId, node, context.map().encodeRecords())
          : new Refused(
              "%s is node %d, with --machine=%s; use that value, or remove that node first"
                  .formatted(node.address(), node.id(), node.machine()));
    }
    if (context
        .map()
        .streamMembers()
        .map(NodeRecord::info)
        .anyMatch(
            node ->
                node.machine().equals(candidate.machine())
                    && !node.zone().equals(candidate.zone()))) {
      return new Refused(
          "machine %s is not in zone '%s'".formatted(candidate.machine(), candidate.zone()));
    }
    // The planner also selects the highest id of an address.
    for (NodeRecord removed : Lists.reverse(List.copyOf(context.map().getNodes()))) {
      if (removed.info().address().equals(candidate.address())) {
        return new ControlMessage.Joined(
            clusterId,
            new NodeInfo(removed.id(), candidate.address(), candidate.machine(), candidate.zone()),
            context.map().encodeRecords());
      }
    }
    context.sendToController(new ControlMessage.AddNode(candidate), reply -> {});
    return new Unavailable("the controller has not assigned a node id yet");
  }

  /**
   * Passes {@code node} to {@code callback}, with the name under which the map has its machine. A
   * stored name with U+FFFD matches several names, so the nodes of that machine are asked. Unless
   * all refuse, the match stands, because two names for one machine could put two voters on it.
   */
  private void resolveMachineName(NodeInfo node, Consumer<NodeInfo> callback) {
    if (context.map().findNodeAt(node.address()) != null) {
      callback.accept(node);
      return;
    }
    List<NodeInfo> members =
        context
            .map()
            .streamMembers()
            .map(NodeRecord::info)
            .filter(member -> NodeIdentity.matchesMachine(member, node.machine()))
            .toList();
    if (members.isEmpty()
        || members.stream().map(NodeInfo::machine).anyMatch(node.machine()::equals)) {
      callback.accept(node);
      return;
    }
    context
        .client()
        .sendToAll(
            members,
            member -> new ControlMessage.ConfirmMachine(member.id(), node.machine()),
            replies -> {
              boolean isDistinct = replies.values().stream().allMatch(Refused.class::isInstance);
              callback.accept(
                  isDistinct
                      ? node
                      : new NodeInfo(
                          node.id(), node.address(), members.get(0).machine(), node.zone()));
            });
  }

  private void answerAsConfirmedLeader(
      int groupId, Supplier<ControlMessage> answer, Consumer<ControlMessage> callback) {
    GroupStatus status = context.replication().getGroupStatus(groupId);
    if (status == null || status.leaderId() != context.nodeId()) {
      callback.accept(
          new Unavailable("node " + context.nodeId() + " does not lead shard " + groupId));
      return;
    }
    requireNonNull(replicas.findGroup(groupId))
        .confirmLeadership(() -> callback.accept(answer.get()));
  }

  private boolean isMember(int groupId, int nodeId) {
    return context.replication().getLogs().getLatestMembership(groupId).contains(nodeId)
        || requireNonNull(context.replication().getGroupStatus(groupId))
            .membership()
            .contains(nodeId);
  }

  private ControlMessage answerAbsence(ControlMessage.ConfirmAbsence request) {
    ShardReplica shard = replicas.findShard(request.groupId());
    return isMember(request.groupId(), request.nodeId())
            || (shard != null && shard.getRangeIndex() != request.rangeIndex())
        ? new Refused("the map of node " + request.nodeId() + " is outdated")
        : new Accepted();
  }

  private ControlMessage answerRemoval(ControlMessage.ConfirmRemoval request) {
    if (isMember(request.groupId(), request.nodeId())) {
      return new Refused("node " + request.nodeId() + " is a member");
    }
    return context
            .replication()
            .getLogs()
            .hasLostCommit(request.groupId(), request.history(), request.minGeneration())
        ? new ControlMessage.Diverged(context.nodeId())
        : new Accepted();
  }
}
