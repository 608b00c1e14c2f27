package io.epochstream.controller.rebuild;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.controller.rebuild.RebuildReport.State;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogPosition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of {@code cluster rebuild}, on the node that got the request. A round starts from what
 * the nodes report and keeps no state, so an interrupted rebuild continues with any later round.
 *
 * <p>It replaces a failed controller first. It then seals the failed shards, waits for the nodes'
 * salvages, and has the controller commit their successors. Owned by the shard loop.
 */
public final class RebuildRound {

  /** More ids than a replaced controller that still runs will assign, to nodes or to shards. */
  private static final int ID_BLOCK_SIZE = 10_000;

  /** More changes of its voters than such a controller will commit. */
  private static final int GENERATION_GAP = 1000;

  private final ControlContext context;
  private final ClusterMap map;
  private final RebuildRequest request;
  private final BackupSourceFinder backupSources;
  private final BackupSourceChecker backupChecker;
  private final Consumer<Rebuild.Group> controllerCreator;
  private final Consumer<RebuildReport> callback;

  /** {@code controllerCreator} starts the first replica of a rebuilt controller on this node. */
  public RebuildRound(
      ControlContext context,
      RebuildRequest request,
      BackupSourceFinder backupSources,
      BackupSourceChecker backupChecker,
      Consumer<Rebuild.Group> controllerCreator,
      Consumer<RebuildReport> callback) {
    this.context = context;
    this.request = request;
    this.backupSources = backupSources;
    this.backupChecker = backupChecker;
    this.controllerCreator = controllerCreator;
    this.callback = callback;
    map = context.map();
  }

  /** Passes exactly one report to the callback. */
  public void start() {
    startIf(survey -> true);
  }

  /** Like {@link #start}, but changes nothing unless the nodes' reports meet {@code condition}. */
  void startIf(Predicate<ClusterSurvey> condition) {
    for (int nodeId : Iterables.concat(request.lostNodeIds(), request.discardingNodeIds())) {
      if (map.findNode(nodeId) == null) {
        refuse("the cluster has no node " + nodeId);
        return;
      }
    }
    List<NodeInfo> lostNodes =
        map.streamMembers()
            .map(NodeRecord::info)
            .filter(node -> request.lostNodeIds().contains(node.id()))
            .toList();
    sendToNodes(
        lostNodes,
        node -> new ControlMessage.Ping(node.id()),
        replies -> {
          List<Integer> runningIds = listNodeIds(replies, ControlMessage.Pong.class::isInstance);
          if (runningIds.isEmpty()) {
            surveyNodes(
                nodeId -> NodeSurvey.Task.INSPECT,
                survey -> {
                  if (condition.test(survey)) {
                    selectStep(survey);
                  } else {
                    refuse("they need 'epochstream cluster rebuild'");
                  }
                });
          } else {
            refuse(
                "nodes %s are running. Omit them from --lost-nodes, or stop them"
                    .formatted(runningIds));
          }
        });
  }

  private void selectStep(ClusterSurvey survey) {
    long memberCount = map.streamMembers().count();
    List<ClusterSurvey.FailedRange> ranges = survey.listFailedRanges();
    if (ranges.isEmpty() && !survey.hasControllerFailed()) {
      finishRebuild(survey);
    } else if (2L * survey.nodes.size() <= memberCount && !request.allowsMinority()) {
      refuse(
          "only %d of %d nodes answer, so the others could be serving behind a partition. If they certainly do not run, add --without-majority"
              .formatted(survey.nodes.size(), memberCount));
    } else if (2 * survey.countCopiedNodes() > memberCount) {
      refuse(
          "most nodes run on copied files. Stop them, and run 'epochstream cluster restore' on each");
    } else if (!request.acceptsDataLoss()) {
      prepareShards(survey, ranges, NodeSurvey.Action.PREVIEW);
    } else if (survey.hasControllerFailed()) {
      findHighestBackupId(survey, highestBackupId -> rebuildController(survey, highestBackupId));
    } else if (survey.hasLeader(map.getControllerId())) {
      prepareShards(survey, ranges, NodeSurvey.Action.SEAL);
    } else {
      reportProgress("waiting for the controller to elect a leader");
    }
  }

  private void finishRebuild(ClusterSurvey survey) {
    List<Integer> leaderlessIds = survey.listLeaderlessGroupIds();
    List<RebuildReport.StoppedReplica> stopped = survey.listStoppedReplicas();
    if (!request.acceptsDataLoss()) {
      callback.accept(new RebuildReport(State.PREVIEWED, "", List.of(), stopped, List.of()));
    } else if (!leaderlessIds.isEmpty()) {
      reportProgress(
          "waiting for shards %s to copy their state and elect leaders".formatted(leaderlessIds));
    } else if (stopped.stream()
        .anyMatch(replica -> request.discardingNodeIds().contains(replica.nodeId()))) {
      surveyNodes(
          nodeId ->
              new NodeSurvey.Task(
                  NodeSurvey.Action.INSPECT,
                  List.of(),
                  List.of(),
                  0,
                  false,
                  stopped.stream()
                      .filter(
                          replica ->
                              replica.nodeId() == nodeId
                                  && request.discardingNodeIds().contains(nodeId))
                      .map(RebuildReport.StoppedReplica::shardId)
                      .toList(),
                  List.of(),
                  /* defersQuarantine= */ false),
          unused ->
              reportProgress(
                  "deleting the stopped replicas of nodes " + request.discardingNodeIds()));
    } else {
      callback.accept(new RebuildReport(State.COMPLETE, "", List.of(), stopped, List.of()));
    }
  }

  /** The controller's state is in the merged maps, so its successor needs no source. */
  private Replacement planController(ClusterSurvey survey) {
    int oldId = map.getControllerId();
    ClusterSurvey.FailedRange range = new ClusterSurvey.FailedRange(oldId, 0, 0);
    VoterSelector.Voters voters =
        new VoterSelector(survey).selectVoters(range, List.of(context.nodeId()));
    long generation =
        survey.listReplicas(oldId).stream()
            .mapToLong(host -> host.replica().log().generation())
            .reduce(requireNonNull(map.findShard(oldId)).generation(), Math::max);
    Rebuild.Source source =
        new Rebuild.Source(
            Rebuild.SourceKind.NONE, oldId, LogPosition.ORIGIN, List.of(context.nodeId()));
    return new Replacement(
        range,
        voters,
        generation + GENERATION_GAP,
        source,
        CommitHistory.EMPTY,
        /* lossless= */ true,
        null);
  }

  /**
   * No log can order two such rebuilds, so each node that could start one has its own block of ids.
   */
  private int selectControllerId(int highestBackupId) {
    int highestId =
        map.getNodes().stream()
            .mapToInt(NodeRecord::id)
            .reduce(Math.max(map.getHighestGroupId(), highestBackupId), Math::max);
    int nodeIndex = Iterables.indexOf(map.getNodes(), node -> node.id() == context.nodeId());
    return Math.multiplyExact(highestId / ID_BLOCK_SIZE + 2 + nodeIndex, ID_BLOCK_SIZE);
  }

  /**
   * Passes the highest shard id in the backup, or 0, to {@code next}, or else ends the round. A
   * restore prefers higher ids, and a sealed replica may have been replaced by a rebuild that only
   * the backup shows.
   */
  private void findHighestBackupId(ClusterSurvey survey, IntConsumer next) {
    if (request.ignoresBackup()
        || survey.listReplicas().stream()
            .noneMatch(host -> host.replica().condition() == NodeSurvey.Condition.SEALED)) {
      next.accept(0);
      return;
    }
    BackupSourceFinder.Result found =
        backupSources.pollSources(
            ImmutableRangeSet.of(Range.closedOpen(0L, StreamHash.END)), source -> false);
    if (found == null) {
      reportProgress("reading the backup");
    } else if (found.failure() != null) {
      refuseUnreadableBackup(found.failure());
    } else {
      next.accept(found.sources().stream().mapToInt(BackupSource::groupId).reduce(0, Math::max));
    }
  }

  /**
   * The group starts only once all surveyed nodes have stored its id, so that every later id is
   * higher.
   */
  private void rebuildController(ClusterSurvey survey, int highestBackupId) {
    Replacement replacement = planController(survey);
    Rebuild rebuild =
        createRebuild(survey, List.of(map.getControllerId()), List.of(replacement))
            .withFirstId(selectControllerId(highestBackupId));
    sendToNodes(
        listSurveyedNodes().stream().filter(node -> survey.nodes.containsKey(node.id())).toList(),
        node -> new ControlMessage.StoreRebuild(rebuild),
        replies -> {
          if (!replies.values().stream().allMatch(ControlMessage.Accepted.class::isInstance)) {
            reportProgress("waiting for the nodes to store the new controller");
            return;
          }
          controllerCreator.accept(rebuild.groups().get(0));
          callback.accept(
              new RebuildReport(
                  State.IN_PROGRESS,
                  "starting the new controller",
                  List.of(replacement.toReport()),
                  List.of(),
                  List.of()));
        });
  }

  private void prepareShards(
      ClusterSurvey survey, List<ClusterSurvey.FailedRange> ranges, NodeSurvey.Action action) {
    String shortage = findMachineShortage(planShards(survey, ranges));
    if (shortage != null && action == NodeSurvey.Action.SEAL) {
      reportProgress(shortage);
      return;
    }
    Consumer<ClusterSurvey> verifier =
        repaired ->
            surveySources(
                repaired,
                ranges,
                action,
                List.of(),
                /* defersQuarantine= */ false,
                prepared -> findBackups(prepared, ranges, action));
    if (action == NodeSurvey.Action.SEAL) {
      // No node quarantines its store before all have repaired their rows from it.
      surveySources(survey, ranges, action, List.of(), /* defersQuarantine= */ true, verifier);
    } else {
      verifier.accept(survey);
    }
  }

  /**
   * Has the nodes salvage {@code ranges} and extend {@code backups}. Runs {@code next} if all have
   * finished, and otherwise ends the round.
   */
  private void surveySources(
      ClusterSurvey survey,
      List<ClusterSurvey.FailedRange> ranges,
      NodeSurvey.Action action,
      List<NodeSurvey.BackupState> backups,
      boolean defersQuarantine,
      Consumer<ClusterSurvey> next) {
    List<ShardRoute> groups = survey.listEndedGroups(ranges);
    int firstNewGroupId = map.getHighestGroupId() + 1;
    int rebuildCount = map.getRebuilds().size();
    List<Set<Integer>> hostSets =
        groups.stream().map(group -> listSourceHostIds(survey, group)).toList();
    surveyNodes(
        nodeId ->
            new NodeSurvey.Task(
                action,
                groups,
                listLogNodeIds(survey, hostSets, nodeId),
                firstNewGroupId,
                request.acceptsUnstampedSegments(),
                List.of(),
                backups.stream()
                    .filter(backup -> backup.source().nodeIds().contains(nodeId))
                    .toList(),
                defersQuarantine),
        prepared -> {
          if (!prepared.listFailedRanges().equals(ranges)
              || !prepared.listEndedGroups(ranges).equals(groups)
              || rebuildCount != map.getRebuilds().size()) {
            reportProgress("the failed shards are changing");
          } else if (checkSalvages(prepared)) {
            next.accept(prepared);
          }
        });
  }

  /** Returns the hosts of {@code group}, and those of the replicas from before its split. */
  private Set<Integer> listSourceHostIds(ClusterSurvey survey, ShardRoute group) {
    Set<Integer> nodeIds = listHostIds(survey, group.id());
    survey.listReplicas().stream()
        .filter(host -> host.replica().hasState())
        .filter(host -> host.replica().route().containsHash(group.startHash()))
        .forEach(host -> nodeIds.add(host.nodeId()));
    return nodeIds;
  }

  private Set<Integer> listHostIds(ClusterSurvey survey, int groupId) {
    Set<Integer> nodeIds = new TreeSet<>();
    survey.listReplicas(groupId).forEach(host -> nodeIds.add(host.nodeId()));
    ShardDescriptor shard = map.findShard(groupId);
    if (shard != null && !shard.isController()) {
      shard.membership().getMembers().stream()
          .filter(survey.nodes::containsKey)
          .forEach(nodeIds::add);
    }
    return nodeIds;
  }

  /**
   * Returns {@code nodeId} and the nodes with which it shares a failed group, if any of them has
   * logs to salvage.
   */
  private static List<Integer> listLogNodeIds(
      ClusterSurvey survey, List<Set<Integer>> hostSets, int nodeId) {
    Set<Integer> nodeIds = new LinkedHashSet<>(List.of(nodeId));
    hostSets.stream().filter(hostIds -> hostIds.contains(nodeId)).forEach(nodeIds::addAll);
    boolean isNeeded =
        !hostSets.isEmpty()
            && nodeIds.stream()
                .map(survey.nodes::get)
                .anyMatch(node -> node != null && node.hasLogsToSalvage());
    return isNeeded ? List.copyOf(nodeIds) : List.of();
  }

  /** Returns whether all salvages have finished, and otherwise ends the round. */
  private boolean checkSalvages(ClusterSurvey survey) {
    for (Map.Entry<Integer, NodeSurvey> node : survey.nodes.entrySet()) {
      NodeSurvey.Salvage salvage = node.getValue().salvage();
      if (salvage.state() == NodeSurvey.SalvageState.FAILED) {
        refuse(
            "node %d cannot salvage its files: %s"
                .formatted(node.getKey(), String.join("; ", salvage.notes())));
        return false;
      } else if (salvage.state() == NodeSurvey.SalvageState.RUNNING) {
        reportProgress("node %d is reading its logs and replicas".formatted(node.getKey()));
        return false;
      }
    }
    return true;
  }

  /** Adds the backup's states, and their extensions by the nodes' logs, to the lossy sources. */
  private void findBackups(
      ClusterSurvey survey, List<ClusterSurvey.FailedRange> ranges, NodeSurvey.Action action) {
    List<Replacement> planned = planShards(survey, ranges);
    RangeSet<Long> hashes = BackupSelector.listLossyHashes(planned);
    if (request.ignoresBackup() || hashes.isEmpty()) {
      finishShards(survey, ranges, planned, List.of());
      return;
    }
    BackupSourceFinder.Result found =
        backupSources.pollSources(
            hashes,
            source -> planned.stream().anyMatch(range -> BackupSelector.isUseful(source, range)));
    if (found == null) {
      reportProgress("reading the backup");
      return;
    } else if (found.failure() != null) {
      refuseUnreadableBackup(found.failure());
      return;
    }
    BackupSelector selector =
        new BackupSelector(map, found.sources(), request.keepsDamagedShards());
    Consumer<ClusterSurvey> finisher =
        extended ->
            findAncestorBackups(
                extended,
                ranges,
                planShards(extended, ranges).stream()
                    .flatMap(replacement -> selector.selectSources(replacement).stream())
                    .toList(),
                found.notes());
    List<NodeSurvey.BackupState> backups =
        found.sources().stream()
            .flatMap(source -> assignBackup(survey, planned, source).stream())
            .toList();
    if (backups.isEmpty()) {
      finisher.accept(survey);
    } else {
      surveySources(survey, ranges, action, backups, /* defersQuarantine= */ false, finisher);
    }
  }

  /** Gives the ranges that still have no source the states from which they were restored. */
  private void findAncestorBackups(
      ClusterSurvey survey,
      List<ClusterSurvey.FailedRange> ranges,
      List<Replacement> selected,
      List<String> backupNotes) {
    List<BackupSource> ancestors = BackupSelector.listAncestorSources(map, selected);
    if (ancestors.isEmpty()) {
      finishShards(survey, ranges, selected, backupNotes);
      return;
    }
    int rebuildCount = map.getRebuilds().size();
    backupChecker.checkSources(
        ancestors,
        checked -> {
          if (checked.failure() != null) {
            refuseUnreadableBackup(checked.failure());
            return;
          } else if (rebuildCount != map.getRebuilds().size()) {
            reportProgress("the failed shards are changing");
            return;
          }
          BackupSelector selector =
              new BackupSelector(map, checked.sources(), request.keepsDamagedShards());
          finishShards(
              survey,
              ranges,
              selected.stream()
                  .flatMap(
                      replacement ->
                          replacement.source().kind() == Rebuild.SourceKind.NONE
                              ? selector.selectSources(replacement).stream()
                              : Stream.of(replacement))
                  .toList(),
              Stream.concat(backupNotes.stream(), checked.notes().stream()).distinct().toList());
        });
  }

  private void refuseUnreadableBackup(String failure) {
    refuse(
        "the backup may have later writes, but %s. Repeat the command, or add --without-backup"
            .formatted(failure));
  }

  /** Selects the node that extends {@code source}, which is the same one in every round. */
  private Optional<NodeSurvey.BackupState> assignBackup(
      ClusterSurvey survey, List<Replacement> planned, BackupSource source) {
    List<Integer> hostIds = List.copyOf(listHostIds(survey, source.groupId()));
    if (hostIds.isEmpty()
        || hostIds.stream()
            .map(survey.nodes::get)
            .noneMatch(node -> node != null && node.hasLogsToSalvage())
        || planned.stream().noneMatch(range -> BackupSelector.isUseful(source, range))) {
      return Optional.empty();
    }
    return Optional.of(
        new NodeSurvey.BackupState(
            new ShardRoute(source.groupId(), source.startHash(), source.endHash(), List.of()),
            source.toSource(hostIds.get(source.groupId() % hostIds.size())),
            source.history()));
  }

  private void finishShards(
      ClusterSurvey survey,
      List<ClusterSurvey.FailedRange> ranges,
      List<Replacement> selected,
      List<String> backupNotes) {
    List<String> notes = new ArrayList<>();
    survey.nodes.forEach(
        (nodeId, node) ->
            node.salvage()
                .notes()
                .forEach(note -> notes.add("Node %d: %s".formatted(nodeId, note))));
    survey.listReplicas().stream()
        .filter(host -> host.replica().unlistedStreamCount() > 0)
        .forEach(
            host ->
                notes.add(
                    "Node %d: %d more streams of shard %d have lost records than the report names"
                        .formatted(
                            host.nodeId(),
                            host.replica().unlistedStreamCount(),
                            host.replica().route().id())));
    backupNotes.forEach(note -> notes.add("Backup: " + note));
    SourceSelector sources = new SourceSelector(survey, request.keepsDamagedShards());
    selected.stream()
        .flatMap(replacement -> sources.describeLaterState(replacement).stream())
        .distinct()
        .forEach(notes::add);
    List<Replacement> replacements = new ArrayList<>(selected);
    String shortage = findMachineShortage(replacements);
    if (shortage != null && request.acceptsDataLoss()) {
      reportProgress(shortage);
      return;
    } else if (shortage != null) {
      notes.add("The rebuild will be " + shortage);
    }
    if (survey.hasControllerFailed() && !request.acceptsDataLoss()) {
      replacements.add(0, planController(survey));
    }
    List<RebuildReport.RangeReport> reports =
        replacements.stream().map(Replacement::toReport).toList();
    if (!request.acceptsDataLoss()) {
      callback.accept(
          new RebuildReport(State.PREVIEWED, "", reports, survey.listStoppedReplicas(), notes));
      return;
    }
    List<Integer> replacedIds =
        survey.listEndedGroups(ranges).stream()
            .map(ShardRoute::id)
            .filter(id -> id > 0)
            .distinct()
            .toList();
    if (replacedIds.stream()
        .flatMap(id -> survey.listReplicas(id).stream())
        .anyMatch(host -> host.replica().condition() != NodeSurvey.Condition.SEALED)) {
      reportProgress("sealing shards " + replacedIds);
      return;
    }
    ControlMessage commit =
        new ControlMessage.CommitRebuild(
            createRebuild(survey, replacedIds, replacements), map.getRebuilds().size());
    context
        .client()
        .sendHedgedToLeader(
            map,
            map.getControllerId(),
            commit,
            reply -> {
              if (reply instanceof ControlMessage.Accepted) {
                callback.accept(
                    new RebuildReport(
                        State.IN_PROGRESS, "starting the new shards", reports, List.of(), notes));
              } else {
                reportProgress("waiting for the controller");
              }
            });
  }

  private List<Replacement> planShards(
      ClusterSurvey survey, List<ClusterSurvey.FailedRange> ranges) {
    SourceSelector sources = new SourceSelector(survey, request.keepsDamagedShards());
    VoterSelector voterSelector = new VoterSelector(survey);
    List<Replacement> replacements = new ArrayList<>();
    for (ClusterSurvey.FailedRange range : ranges) {
      for (SourceSelector.Selection selection : sources.selectSources(range)) {
        SourceSelector.Candidate candidate = selection.source();
        List<Integer> sourceIds = sources.listSourceNodeIds(selection);
        VoterSelector.Voters voters = voterSelector.selectVoters(selection.range(), sourceIds);
        Rebuild.Source source =
            candidate == null
                ? new Rebuild.Source(
                    Rebuild.SourceKind.NONE,
                    range.shardId(),
                    LogPosition.ORIGIN,
                    voters.nodeIds().subList(0, 1))
                : new Rebuild.Source(
                    candidate.kind(),
                    candidate.route().id(),
                    candidate.log().last(),
                    sourceIds.stream().filter(voters.nodeIds()::contains).toList());
        replacements.add(
            new Replacement(
                selection.range(),
                voters,
                0,
                source,
                candidate == null ? CommitHistory.EMPTY : candidate.history(),
                sources.isLossless(selection),
                candidate));
      }
    }
    return replacements;
  }

  private @Nullable String findMachineShortage(List<Replacement> replacements) {
    return replacements.stream()
        .filter(replacement -> !replacement.voters().hasQuorum())
        .findFirst()
        .map(
            replacement ->
                "waiting for a node to join, because shard %d has too few machines for a majority without nodes %s"
                    .formatted(
                        replacement.range().shardId(), replacement.voters().unavailableIds()))
        .orElse(null);
  }

  private Rebuild createRebuild(
      ClusterSurvey survey, List<Integer> replacedIds, List<Replacement> replacements) {

    Stream<Rebuild.ComparedLog> replicaLogs =
        replacedIds.stream()
            .flatMap(id -> survey.listReplicas(id).stream())
            .map(ClusterSurvey.HostedReplica::replica)
            .map(
                replica ->
                    new Rebuild.ComparedLog(
                        replica.route().id(), replica.log().last(), replica.history()));
    Stream<Rebuild.ComparedLog> sourceLogs =
        replacements.stream().flatMap(replacement -> replacement.findSourceLog().stream());
    return new Rebuild(
        replacedIds,
        List.copyOf(survey.nodes.keySet()),
        Stream.concat(replicaLogs, sourceLogs).distinct().toList(),
        context.loop().getRandom().nextLong(),
        context.loop().currentTimeMillis(),
        replacements.stream().map(Replacement::toGroup).toList());
  }

  private List<NodeInfo> listSurveyedNodes() {
    return map.streamMembers()
        .map(NodeRecord::info)
        .filter(node -> !request.lostNodeIds().contains(node.id()))
        .toList();
  }

  /** Merges the maps of all members that are not lost, and ends the round unless all answer. */
  private void surveyNodes(IntFunction<NodeSurvey.Task> tasks, Consumer<ClusterSurvey> next) {
    List<NodeInfo> nodes = listSurveyedNodes();
    long checksum = map.computeChecksum();
    Set<Integer> earlierVoterIds = listVoterIds();
    sendToNodes(
        nodes,
        node -> new ControlMessage.SurveyNode(node.id(), checksum, tasks.apply(node.id())),
        replies -> {
          NavigableMap<Integer, NodeSurvey> surveys = new TreeMap<>();
          replies.forEach(
              (nodeId, reply) -> {
                if (reply instanceof ControlMessage.Surveyed surveyed) {
                  surveys.put(nodeId, surveyed.survey());
                  MetadataCodec.decodeRecords(surveyed.encodedRecords()).forEach(map::mergeRecord);
                }
              });
          // A node that is still joining has no replica.
          Set<Integer> voterIds = listVoterIds();
          List<Integer> silentIds =
              listNodeIds(replies, reply -> !(reply instanceof ControlMessage.Surveyed)).stream()
                  .filter(voterIds::contains)
                  .toList();
          // A node can finish joining, and become a voter, while its request times out.
          if (!nodes.equals(listSurveyedNodes()) || !earlierVoterIds.containsAll(silentIds)) {
            reportProgress("the members are changing");
          } else if (map.streamMembers().noneMatch(node -> node.id() == context.nodeId())) {
            refuse("node %d was removed. Send the request to a member".formatted(context.nodeId()));
          } else if (!silentIds.isEmpty()) {
            refuse(
                "nodes %s do not answer. Start them, or add them to --lost-nodes"
                    .formatted(silentIds));
          } else if (surveys.values().stream()
              .anyMatch(node -> node.rebuildCount() < map.getRebuilds().size())) {
            reportProgress("waiting for the cluster map to reach all nodes");
          } else if (surveys.values().stream()
              .flatMap(node -> node.replicas().stream())
              .anyMatch(replica -> replica.condition() == NodeSurvey.Condition.STARTING)) {
            reportProgress("waiting for replicas to start");
          } else {
            next.accept(new ClusterSurvey(map, surveys, request.ignoresBackup()));
          }
        });
  }

  /** Returns the voters of all groups, and this node. */
  private Set<Integer> listVoterIds() {
    Set<Integer> nodeIds = new TreeSet<>(List.of(context.nodeId()));
    map.getShards().forEach(group -> nodeIds.addAll(group.membership().voters()));
    return nodeIds;
  }

  private void sendToNodes(
      List<NodeInfo> nodes,
      Function<NodeInfo, ControlMessage> requests,
      Consumer<Map<Integer, ControlMessage>> next) {
    context.client().sendToAll(nodes, requests, next);
  }

  private static List<Integer> listNodeIds(
      Map<Integer, ControlMessage> replies, Predicate<ControlMessage> condition) {
    return replies.entrySet().stream()
        .filter(reply -> condition.test(reply.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void refuse(String reason) {
    callback.accept(RebuildReport.of(State.REFUSED, reason));
  }

  private void reportProgress(String detail) {
    callback.accept(RebuildReport.of(State.IN_PROGRESS, detail));
  }
}
