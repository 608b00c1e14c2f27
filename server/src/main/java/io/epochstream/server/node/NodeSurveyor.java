package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.server.salvage.SalvageEnvironment;
import io.epochstream.server.salvage.SalvageRunner;
import io.epochstream.shard.ShardReplica;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the surveys of a {@link RebuildRound} for one node. Owned by the shard loop. */
final class NodeSurveyor {
  private final ControlContext context;
  private final LocalReplicas replicas;
  private final RebuildExecutor rebuilds;
  private final LostLogFile lostLog;
  private final SalvageEnvironment environment;
  private final SalvageRunner salvages;
  private final GroupReplacer replacer;
  private final ReplicaVerifier verifier;
  private final DamagePreview damagePreview;

  NodeSurveyor(
      SalvageEnvironment environment,
      LocalReplicas replicas,
      RebuildExecutor rebuilds,
      LostLogFile lostLog,
      SalvageRunner salvages,
      ReplicaVerifier verifier,
      DamagePreview damagePreview) {
    this.verifier = verifier;
    this.damagePreview = damagePreview;
    this.environment = environment;
    this.replicas = replicas;
    this.rebuilds = rebuilds;
    this.lostLog = lostLog;
    this.salvages = salvages;
    context = environment.context();
    replacer = context.replication().getReplacer();
  }

  void handleSurvey(ControlMessage.SurveyNode request, Consumer<ControlMessage> callback) {
    NodeSurvey.Task task = request.task();
    boolean seals = task.action() == NodeSurvey.Action.SEAL;
    task.discardedGroupIds().stream().filter(this::isStopped).forEach(replicas::deleteReplica);
    if (seals) {
      task.groups().stream()
          .filter(group -> group.id() > 0)
          .forEach(group -> replacer.sealGroup(group.id()));
    }
    environment
        .readExecutor()
        .submit(
            () -> {
              if (seals) {
                environment.files().retainEntries();
              }
              return !environment.files().listEntries().isEmpty();
            },
            hasQuarantine -> {
              Runnable reply = () -> sendSurvey(request, hasQuarantine, callback);
              if (seals) {
                lostLog.excludeNewGroups(task.firstNewGroupId(), reply);
              } else {
                reply.run();
              }
            });
  }

  private boolean isStopped(int groupId) {
    return context.replication().getGroupStatus(groupId) != null
        && (replacer.hasDiverged(groupId) || rebuilds.isRetained(groupId));
  }

  private void sendSurvey(
      ControlMessage.SurveyNode request, boolean hasQuarantine, Consumer<ControlMessage> callback) {
    var unused = rebuilds.runPass();
    List<NodeSurvey.Replica> described =
        context.replication().getGroupStatuses().stream()
            .filter(status -> replicas.findGroup(status.shardId()) != null)
            .map(status -> describeReplica(status, request.task().action()))
            .toList();
    Map<Integer, LogPosition> intactEnds = new TreeMap<>();
    described.forEach(
        replica ->
            Optional.ofNullable(findIntactEnd(replica))
                .ifPresent(end -> intactEnds.put(replica.route().id(), end)));
    NodeSurvey survey =
        new NodeSurvey(
            described,
            intactEnds,
            context.map().getRebuilds().size(),
            rebuilds.listBuildingIds(),
            hasQuarantine
                || !environment.snapshots().listRoutes().isEmpty()
                || described.stream()
                    .anyMatch(replica -> !replica.hasState() && replica.log().last().index() > 0),
            pollSalvage(request.task(), described));
    byte[] records =
        request.mapChecksum() == context.map().computeChecksum()
            ? MetadataCodec.encodeRecords(List.of())
            : context.map().encodeRecords();
    if (request.task().action() == NodeSurvey.Action.SEAL) {
      replacer.whenDurable(() -> callback.accept(new ControlMessage.Surveyed(survey, records)));
    } else {
      callback.accept(new ControlMessage.Surveyed(survey, records));
    }
  }

  private NodeSurvey.Replica describeReplica(GroupStatus status, NodeSurvey.Action action) {
    int groupId = status.shardId();
    ShardReplica shard = replicas.findShard(groupId);
    ShardRoute route =
        shard == null
            ? new ShardRoute(groupId, 0, 0, List.of())
            : new ShardRoute(
                groupId, shard.getRoute().startHash(), shard.getRoute().endHash(), List.of());
    List<String> damagedStreams =
        action == NodeSurvey.Action.PREVIEW ? damagePreview.getDamagedStreams(groupId) : List.of();
    int listedCount = Math.min(damagedStreams.size(), NodeSurvey.MAX_LISTED_STREAMS);
    return new NodeSurvey.Replica(
        route,
        getCondition(status),
        replacer.hasDiverged(groupId),
        rebuilds.isRetained(groupId),
        replacer.hasState(groupId),
        status.appliedIndex(),
        replacer.getMarkerIndex(groupId),
        lostLog.getLoss(groupId).cause(),
        status.awaitedNodeIds(),
        replacer.summarizeLog(groupId),
        context.replication().getLogs().getCommitHistory(groupId),
        damagedStreams.subList(0, listedCount),
        damagedStreams.size() - listedCount);
  }

  private NodeSurvey.Condition getCondition(GroupStatus status) {
    int groupId = status.shardId();
    if (!replacer.isStarted(groupId)) {
      return NodeSurvey.Condition.STARTING;
    } else if (status.role() == GroupStatus.Role.SEALED) {
      return NodeSurvey.Condition.SEALED;
    } else if (status.leaderId() == context.nodeId()) {
      return NodeSurvey.Condition.LEADING;
    }
    if (status.takesPartInRaft()) {
      return NodeSurvey.Condition.RUNNING;
    }
    return status.lostNodeIds().isEmpty()
        ? NodeSurvey.Condition.RECOVERING
        : NodeSurvey.Condition.BLOCKED;
  }

  /** An upgrade loses nothing, and a declared restore has recorded its own loss. */
  private @Nullable LogPosition findIntactEnd(NodeSurvey.Replica replica) {
    int groupId = replica.route().id();
    return switch (replica.loss()) {
      case ERASED, COPIED -> null;
      case DAMAGED -> lostLog.findIntactEnd(groupId);
      case NONE, UPGRADED, RESTORED -> replica.log().last();
    };
  }

  private NodeSurvey.Salvage pollSalvage(NodeSurvey.Task task, List<NodeSurvey.Replica> described) {
    List<ShardRoute> routes =
        described.stream()
            .filter(
                replica ->
                    replica.hasState()
                        && !replica.diverged()
                        && replica.route().endHash() > 0
                        && task.groups().stream()
                            .anyMatch(group -> group.id() == replica.route().id()))
            .map(NodeSurvey.Replica::route)
            .toList();
    NodeSurvey.Salvage salvage =
        task.logNodeIds().isEmpty() ? NodeSurvey.Salvage.NONE : salvages.pollSalvage(task, routes);
    // A committed split may still change the ranges.
    boolean isReplaying =
        routes.stream()
            .anyMatch(
                route ->
                    context.replication().isReplaying(route.id())
                        || requireNonNull(replicas.findShard(route.id())).isSplitting());
    boolean isBusy = isReplaying && salvage.state() == NodeSurvey.SalvageState.FINISHED;
    for (ShardRoute route : routes) {
      isBusy |=
          task.action() == NodeSurvey.Action.SEAL
              ? !verifier.pollVerification(
                  requireNonNull(replicas.findShard(route.id())), task.defersQuarantine())
              : !damagePreview.pollCompletion(route);
    }
    return isBusy && salvage.state() != NodeSurvey.SalvageState.FAILED
        ? NodeSurvey.Salvage.RUNNING
        : salvage;
  }
}
