package io.epochstream.controller;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlMessage.Accepted;
import io.epochstream.controller.network.ControlMessage.AddNode;
import io.epochstream.controller.network.ControlMessage.CheckNode;
import io.epochstream.controller.network.ControlMessage.ControllerRequest;
import io.epochstream.controller.network.ControlMessage.GetStatistics;
import io.epochstream.controller.network.ControlMessage.Ping;
import io.epochstream.controller.network.ControlMessage.Pong;
import io.epochstream.controller.network.ControlMessage.Refused;
import io.epochstream.controller.network.ControlMessage.RequestSplit;
import io.epochstream.controller.network.ControlMessage.SetNodeState;
import io.epochstream.controller.network.ControlMessage.Statistics;
import io.epochstream.controller.network.ControllerStatistics;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.controller.placement.PlacementLoader;
import io.epochstream.controller.placement.Planner;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the controller's requests for one term, and commits the {@link Planner}'s decisions one
 * log entry at a time.
 */
final class ControllerLeader {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerLeader.class);
  private static final long TICK_NANOS = 100_000_000;
  private static final int REPORT_INTERVALS_PER_NODE_CHECK = 3;

  // Planning shares the shard loop, so it runs in short tasks with pauses between them.
  private static final int STEPS_PER_TASK = 64;
  private static final int RECORDS_PER_TASK = 128;
  private static final long MAX_TASK_NANOS = 2_000_000;
  private static final long TASK_PAUSE_NANOS = 1_000_000;

  private final ControlContext context;
  private final ReplicaGroup group;

  private final int groupId;
  private final long term;

  private final long generation;
  private final long planningTerm;

  private final Map<Integer, Long> nodeRecordNanos;
  private final Runnable restartCallback;
  private final PlacementLoader loader;
  private final Cancellable mapSubscription;
  private final Set<Integer> pingedNodeIds = new HashSet<>();

  /** The nodes that lack space. They are pinged until they have it again. */
  private final Map<Integer, DiskState> diskStates = new TreeMap<>();

  /** Replies that wait for the next log entry, and for the one in flight. */
  private final List<Runnable> unproposedReplies = new ArrayList<>();

  private final List<Runnable> proposedReplies = new ArrayList<>();

  /** The placement planner, or null until {@link #loader} has finished. */
  private @Nullable Planner planner;

  private Cancellable timer;
  private boolean proposing;
  private long lastNodeCheckNanos;
  private long requestCount;
  private long logEntryCount;
  private long recordCount;

  /**
   * Whether the map has a record that the planner lacks: a rebuild, or one of another controller.
   */
  private boolean isPlacementStale;

  /** The rebuild that the next entry commits, before its ids are assigned. */
  private @Nullable Rebuild pendingRebuild;

  /** The feature levels that the next entry commits. */
  private final List<FeatureLevelRecord> pendingFeatureLevels = new ArrayList<>();

  /** The records of the entry in flight. */
  private Set<MetadataRecord> proposedRecords = Set.of();

  /**
   * @param nodeRecordNanos by node id, when this node learned of the latest record
   * @param restartCallback must close this leader and create another, which loads the map again
   */
  ControllerLeader(
      ControlContext context,
      int groupId,
      ReplicaGroup group,
      long term,
      Map<Integer, Long> nodeRecordNanos,
      Runnable restartCallback) {
    this.nodeRecordNanos = nodeRecordNanos;
    this.groupId = groupId;
    this.restartCallback = restartCallback;
    this.context = context;
    this.group = group;
    this.term = term;
    lastNodeCheckNanos = context.loop().nanoTime();
    generation = getGeneration();
    planningTerm = Version.computeControllerTerm(generation, term);
    loader = new PlacementLoader(context.map(), planningTerm);
    mapSubscription =
        context
            .map()
            .addListener(
                record -> {
                  isPlacementStale |= isUnplanned(record);
                  if (planner != null) {
                    planner.onRecordChanged(record);
                  }
                });
    timer = context.loop().schedule(0, this::loadPlacement);
  }

  private long getGeneration() {
    return context.replication().getLogs().getCommittedVoters(groupId).generation();
  }

  /** Only a rebuilt controller has a predecessor whose records it may lack. */
  private boolean isUnplanned(MetadataRecord record) {
    if (record instanceof Rebuild || groupId == ClusterMap.FOUNDING_CONTROLLER_ID) {
      return record instanceof Rebuild;
    }
    return record instanceof ShardDescriptor
        ? planner != null && !planner.hasGroup(record.id())
        : !proposedRecords.contains(record);
  }

  /** Drops the waiting replies, whose senders time out and repeat their requests. */
  void close() {
    timer.cancel();
    mapSubscription.cancel();
  }

  void handleRequest(ControllerRequest request, Consumer<ControlMessage> callback) {
    if (planner == null) {
      callback.accept(new ControlMessage.Unavailable("the controller is loading the placement"));
      return;
    }
    if (request instanceof GetStatistics) {
      callback.accept(
          new Statistics(
              new ControllerStatistics(
                  context.nodeId(),
                  term,
                  requestCount,
                  planner.getStepCount(),
                  logEntryCount,
                  recordCount),
              new TreeMap<>(diskStates),
              proposing
                  || isPlacementStale
                  || generation != getGeneration()
                  || planner.hasPendingChanges(),
              context.map().computeChecksum()));
      return;
    }
    requestCount++;
    if (request instanceof ControlMessage.CommitFeatureLevel commit) {
      commitFeatureLevel(commit, callback);
      return;
    }
    String refusal = null;
    if (request instanceof AddNode addition) {
      refusal = planner.addNode(addition.node());
    } else if (request instanceof SetNodeState change) {
      refusal = planner.setNodeState(change.nodeIds(), change.state());
    } else if (request instanceof ControlMessage.SetZone change) {
      planner.setZone(change.nodeId(), change.zone());
    } else if (request instanceof RequestSplit split) {
      planner.requestSplit(split.shardId(), split.endHash(), split.cause());
    } else if (request instanceof ControlMessage.CommitRebuild commit) {
      if (proposing
          || pendingRebuild != null
          || commit.knownRebuildCount() != context.map().getRebuilds().size()) {
        callback.accept(
            new ControlMessage.Unavailable("the controller is committing another change"));
        return;
      }
      pendingRebuild = commit.rebuild();
    } else if (request instanceof CheckNode check) {
      pingNode(check.nodeId());
    }
    if (refusal == null
        && (request instanceof SetNodeState || request instanceof ControlMessage.CommitRebuild)) {
      // The other requests are repeated until their effect shows in the map.
      unproposedReplies.add(() -> callback.accept(new Accepted()));
    } else {
      callback.accept(refusal == null ? new Accepted() : new Refused(refusal));
    }
  }

  private void commitFeatureLevel(
      ControlMessage.CommitFeatureLevel request, Consumer<ControlMessage> callback) {
    if (context
        .map()
        .streamMembers()
        .map(NodeRecord::id)
        .allMatch(Set.copyOf(request.nodeIds())::contains)) {
      pendingFeatureLevels.add(request.level());
      unproposedReplies.add(() -> callback.accept(new Accepted()));
    } else {
      callback.accept(new ControlMessage.Unavailable("a node has joined meanwhile"));
    }
  }

  void onProposalApplied() {
    proposing = false;
    proposedReplies.forEach(Runnable::run);
    proposedReplies.clear();
  }

  /**
   * A report only triggers this check, so a node with a broken network cannot mark others as down.
   */
  private void pingNode(int nodeId) {
    HostAndPort address = context.map().findAddress(nodeId);
    if (address != null && pingedNodeIds.add(nodeId)) {
      context
          .client()
          .sendRequest(
              address,
              new Ping(nodeId),
              reply -> {
                pingedNodeIds.remove(nodeId);
                requireNonNull(planner).setNodeDown(nodeId, !(reply instanceof Pong));
                if (reply instanceof Pong) {
                  planner.removeOtherIds(nodeId);
                }
                planner.setNodeRecovering(nodeId, reply instanceof Pong pong && pong.recovering());
                recordDiskState(
                    nodeId, reply instanceof Pong pong ? pong.diskState() : DiskState.OK);
              });
    }
  }

  private void recordDiskState(int nodeId, DiskState state) {
    diskStates.compute(nodeId, (id, previous) -> state == DiskState.OK ? null : state);
    requireNonNull(planner).setDiskState(nodeId, state);
  }

  private void checkNodes() {
    long nowNanos = context.loop().nanoTime();
    if (nowNanos - lastNodeCheckNanos
        >= REPORT_INTERVALS_PER_NODE_CHECK * context.settings().reportInterval().toNanos()) {
      lastNodeCheckNanos = nowNanos;
      diskStates.keySet().forEach(this::pingNode);
      requireNonNull(planner).listIdsAtSharedAddresses().forEach(this::pingNode);
    }
  }

  private void loadPlacement() {
    if (loader.loadRecords(RECORDS_PER_TASK)) {
      timer = context.loop().schedule(TASK_PAUSE_NANOS, this::loadPlacement);
    } else {
      planner =
          new Planner(
              loader, context.settings().planner(), planningTerm, context.loop().nanoTime());
      planner.resumeRepairDelays(nodeRecordNanos);
      timer = context.loop().schedule(TICK_NANOS, this::runPlanner);
    }
  }

  /** Returns whether more steps are due. */
  private boolean runPlanningSteps() {
    long startNanos = context.loop().nanoTime();
    for (int i = 0;
        i < STEPS_PER_TASK && context.loop().nanoTime() - startNanos < MAX_TASK_NANOS;
        i++) {
      if (!requireNonNull(planner).runSteps(startNanos, 1)) {
        return false;
      }
    }
    return true;
  }

  private void runPlanner() {
    // The next loader needs the proposal in flight in the map. Until then, nothing is proposed.
    if ((isPlacementStale || generation != getGeneration()) && !proposing) {
      LOG.info("Loading the placement again");
      restartCallback.run();
      return;
    }
    checkNodes();
    timer =
        context
            .loop()
            .schedule(runPlanningSteps() ? TASK_PAUSE_NANOS : TICK_NANOS, this::runPlanner);
    if (proposing) {
      return;
    }
    List<MetadataRecord> records = collectRecords();
    if (!records.isEmpty() || !unproposedReplies.isEmpty()) {
      proposing = true;
      proposedReplies.addAll(unproposedReplies);
      unproposedReplies.clear();
      logEntryCount++;
      recordCount += records.size();
      proposedRecords = Set.copyOf(records);
      logRecords(records);
      group.propose(MetadataCodec.encodeRecords(records));
    }
  }

  private List<MetadataRecord> collectRecords() {
    List<MetadataRecord> records = new ArrayList<>(requireNonNull(planner).collectChanges());
    if (pendingRebuild != null) {
      int highestId =
          records.stream()
              .filter(ShardPlan.class::isInstance)
              .mapToInt(MetadataRecord::id)
              .reduce(context.map().getHighestGroupId(), Math::max);
      records.add(pendingRebuild.withFirstId(highestId + 1));
      pendingRebuild = null;
    }
    records.addAll(pendingFeatureLevels);
    pendingFeatureLevels.clear();
    return records;
  }

  private static void logRecords(List<MetadataRecord> records) {
    int planCount = 0;
    for (MetadataRecord record : records) {
      if (record instanceof NodeRecord node) {
        LOG.info(
            "Node {} at {} is {} and {}",
            node.id(),
            node.info().address(),
            node.state(),
            node.down() ? "down" : "up");
      } else if (record instanceof Rebuild rebuild) {
        LOG.warn("Replacing shards {} with {}", rebuild.replacedIds(), rebuild.groups());
      } else if (record instanceof FeatureLevelRecord level) {
        LOG.info("Feature level {}, with the target {}", level.level(), level.targetLevel());
      } else {
        planCount++;
      }
    }
    if (planCount > 0) {
      LOG.info("Planned changes to {} shards", planCount);
    }
  }
}
