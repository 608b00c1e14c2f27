package io.epochstream.controller.rebuild;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the latest source for each hash of the failed ranges. {@link BackupSelector} then
 * compares it with the backup.
 */
final class SourceSelector {
  private final ClusterSurvey survey;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Comparator<Candidate> order;
  private final boolean keepsDamagedShards;

  /** A state that one node has, after applying {@code log}. It is then at {@code stateIndex}. */
  record Candidate(
      int nodeId,
      Rebuild.SourceKind kind,
      ShardRoute route,
      LogSummary log,
      CommitHistory history,
      long stateIndex,
      Trust trust,
      long lastSeenIndex,
      List<String> damagedStreams,
      int damagedStreamCount) {
    /**
     * Returns whether the undamaged state of {@code groupId} at {@code index} loses less: it lacks
     * fewer of this state's entries than this state has damaged streams.
     */
    boolean losesMoreThan(ClusterMap map, int groupId, long index) {
      int ancestorId = route.id();
      long lastIndex = stateIndex;
      long laterEntryCount = 0;
      while (ancestorId != groupId) {
        Rebuild.Group rebuilt = map.findRebuiltGroupBetween(route.startHash(), groupId, ancestorId);
        if (rebuilt == null && groupId < ancestorId && index <= lastIndex) {
          // A split's child continues the indexes of its parent.
          break;
        }
        // The source of a restored group is from another cluster, and may have any id.
        if (rebuilt == null
            || rebuilt.source().kind() == Rebuild.SourceKind.NONE
            || rebuilt.source().groupId() >= rebuilt.id()) {
          return false;
        }
        laterEntryCount += lastIndex - Rebuild.STATE_INDEX;
        lastIndex = rebuilt.source().last().index();
        ancestorId = rebuilt.source().groupId();
      }
      // A rebuild has discarded the entries after lastIndex, so they replace none of this state's.
      return damagedStreamCount > 0
          && laterEntryCount + Math.max(0, lastIndex - index) < damagedStreamCount;
    }
  }

  /** How far a candidate's log position identifies its contents, in ascending order. */
  enum Trust {
    /** An earlier salvage may have discarded its history. */
    REPLACED,
    /** Another history may have the same positions. */
    DIVERGED,
    FULL
  }

  /** A range with one source, which is absent if no node has a state. */
  record Selection(ClusterSurvey.FailedRange range, @Nullable Candidate source) {}

  SourceSelector(ClusterSurvey survey, boolean keepsDamagedShards) {
    this.survey = survey;
    this.keepsDamagedShards = keepsDamagedShards;
    survey.nodes.forEach(this::addCandidates);
    // A split's child and a rebuilt shard have higher ids than the shard whose state they continue.
    order =
        Comparator.<Candidate, Boolean>comparing(candidate -> candidate.trust() != Trust.REPLACED)
            .thenComparingInt(candidate -> candidate.route().id())
            .thenComparing(candidate -> !isSuperseded(candidate))
            .thenComparing(this::reachesAppliedEntries)
            .thenComparing(candidate -> candidate.log().last())
            .thenComparingLong(Candidate::stateIndex)
            .thenComparingInt(candidate -> -candidate.damagedStreamCount())
            .thenComparing(candidate -> candidate.kind() == Rebuild.SourceKind.REPLICA)
            .thenComparingInt(candidate -> -candidate.nodeId());
  }

  /** Divides {@code range} where its best source ends or changes. */
  List<Selection> selectSources(ClusterSurvey.FailedRange range) {
    List<Candidate> overlapping =
        candidates.stream()
            .filter(
                candidate ->
                    ClusterSurvey.overlaps(candidate.route(), range.startHash(), range.endHash()))
            .toList();
    NavigableSet<Long> bounds = new TreeSet<>(List.of(range.endHash()));
    overlapping.forEach(
        candidate ->
            bounds.addAll(List.of(candidate.route().startHash(), candidate.route().endHash())));
    List<Selection> selections = new ArrayList<>();
    long startHash = range.startHash();
    for (long endHash : bounds.subSet(range.startHash(), false, range.endHash(), true)) {
      long hash = startHash;
      Candidate source =
          selectCandidate(
              overlapping.stream()
                  .filter(candidate -> candidate.route().containsHash(hash))
                  .toList());
      int lastIndex = selections.size() - 1;
      if (lastIndex >= 0 && Objects.equals(selections.get(lastIndex).source(), source)) {
        startHash = selections.remove(lastIndex).range().startHash();
      }
      selections.add(
          new Selection(
              new ClusterSurvey.FailedRange(range.shardId(), startHash, endHash), source));
      startHash = endHash;
    }
    return selections;
  }

  /** Returns the latest of {@code alternatives}, unless an undamaged one loses less. */
  private @Nullable Candidate selectCandidate(List<Candidate> alternatives) {
    Candidate latest = alternatives.stream().max(order).orElse(null);
    if (latest == null || keepsDamagedShards) {
      return latest;
    }
    return alternatives.stream()
        .filter(
            other ->
                other.damagedStreams().isEmpty()
                    && (other.trust() != Trust.REPLACED || latest.trust() == Trust.REPLACED)
                    && latest.losesMoreThan(survey.map, other.route().id(), other.stateIndex()))
        .max(order)
        .orElse(latest);
  }

  /** Tells the operator of a damaged state that is later than the source of {@code selected}. */
  Optional<String> describeLaterState(Replacement selected) {
    Rebuild.Source source = selected.source();
    return candidates.stream()
        .filter(
            candidate ->
                !keepsDamagedShards
                    && !candidate.damagedStreams().isEmpty()
                    && ClusterSurvey.overlaps(
                        candidate.route(), selected.range().startHash(), selected.range().endHash())
                    && (candidate.route().id() == source.groupId()
                        ? candidate.stateIndex() > source.last().index()
                        : candidate.route().id() > source.groupId()
                            && candidate.trust() != Trust.REPLACED))
        .max(order)
        .map(
            later ->
                "Node %d has shard %d through index %d, but %d of its streams have lost records. --keep-damaged-shards selects that state"
                    .formatted(
                        later.nodeId(),
                        later.route().id(),
                        later.stateIndex(),
                        later.damagedStreamCount()));
  }

  /**
   * Returns the node of the selected source, and then the others whose replicas have the same log.
   * A lossy source has no others, because its state depends on which commits its node knows.
   */
  List<Integer> listSourceNodeIds(Selection selection) {
    Candidate source = selection.source();
    if (source == null) {
      return List.of();
    } else if (!isLossless(selection)) {
      return List.of(source.nodeId());
    }
    Stream<Candidate> equalReplicas =
        candidates.stream()
            .filter(
                other ->
                    isExactReplica(source)
                        && isExactReplica(other)
                        && other.route().equals(source.route())
                        && other.log().last().equals(source.log().last()));
    return Stream.concat(Stream.of(source), equalReplicas)
        .map(Candidate::nodeId)
        .distinct()
        .toList();
  }

  /** Returns whether {@code selection} provably has every commit and every record of its range. */
  boolean isLossless(Selection selection) {
    Candidate source = selection.source();
    ShardDescriptor shard = survey.map.findShard(selection.range().shardId());
    if (source == null
        || shard == null
        || source.route().id() != shard.id()
        || source.trust() != Trust.FULL
        || isSuperseded(source)
        || !reachesAppliedEntries(source)
        || !source.damagedStreams().isEmpty()
        || survey.listReplicas(shard.id()).stream().anyMatch(host -> host.replica().diverged())) {
      return false;
    }
    Map<Integer, LogPosition> intactLogEnds = new TreeMap<>();
    survey.nodes.forEach(
        (nodeId, node) ->
            Optional.ofNullable(node.intactLogEnds().get(shard.id()))
                .ifPresent(end -> intactLogEnds.put(nodeId, end)));
    List<ClusterSurvey.HostedReplica> hosts = survey.listReplicas(shard.id());
    if (hosts.stream().anyMatch(host -> host.replica().loss() == LogLoss.Cause.NONE)) {
      // The group has run since the upgrade, so files of the earlier release may be a backup.
      hosts.stream()
          .filter(host -> host.replica().loss() == LogLoss.Cause.UPGRADED)
          .forEach(host -> intactLogEnds.remove(host.nodeId()));
    }
    hosts.stream()
        .filter(host -> source.log().provesLossOf(host.nodeId(), host.replica().log()))
        .forEach(host -> intactLogEnds.remove(host.nodeId()));
    return source.log().hasAllCommits(intactLogEnds, survey.map.getReplicationFactor());
  }

  private static boolean isExactReplica(Candidate candidate) {
    return candidate.kind() == Rebuild.SourceKind.REPLICA
        && candidate.trust() == Trust.FULL
        && candidate.stateIndex() == candidate.log().last().index();
  }

  /** A state beyond the end of its own log has commits that other logs may lack too. */
  private boolean reachesAppliedEntries(Candidate candidate) {
    return candidates.stream()
        .noneMatch(
            other ->
                other.route().id() == candidate.route().id()
                    && other.stateIndex() > other.log().last().index()
                    && other.stateIndex() > candidate.stateIndex());
  }

  /** Returns whether the log lacks a committed change of its group's voters. */
  private boolean isSuperseded(Candidate candidate) {
    ShardDescriptor shard = survey.map.findShard(candidate.route().id());
    long generation = candidate.log().generation();
    return (shard != null && shard.generation() > generation)
        || candidates.stream()
            .anyMatch(
                other ->
                    other.route().id() == candidate.route().id()
                        && other.log().committedGeneration() > generation);
  }

  private void addCandidates(int nodeId, NodeSurvey node) {
    for (NodeSurvey.Replica replica : node.replicas()) {
      if (replica.hasState() && survey.hasEnded(replica.route())) {
        candidates.add(
            new Candidate(
                nodeId,
                Rebuild.SourceKind.REPLICA,
                replica.route(),
                replica.log(),
                replica.history(),
                Math.max(replica.appliedIndex(), replica.log().last().index()),
                replica.diverged() ? Trust.DIVERGED : Trust.FULL,
                findLastSeenIndex(replica),
                replica.damagedStreams(),
                replica.countDamagedStreams()));
      }
    }
    for (NodeSurvey.SalvagedShard shard : node.salvage().shards()) {
      if (shard.origin() == NodeSurvey.Origin.REPLICA
          && node.replicas().stream()
              .anyMatch(
                  replica ->
                      replica.route().id() == shard.route().id()
                          && replica.log().last().isAtLeast(shard.log().last()))) {
        // Only a preview reaches further than the replica itself.
        continue;
      }
      Optional<NodeSurvey.Replica> extended =
          node.replicas().stream()
              .filter(
                  replica ->
                      shard.origin() == NodeSurvey.Origin.REPLICA
                          && replica.route().id() == shard.route().id())
              .findAny();
      candidates.add(
          new Candidate(
              nodeId,
              shard.origin() == NodeSurvey.Origin.REPLICA
                  ? Rebuild.SourceKind.REPLICA
                  : Rebuild.SourceKind.SALVAGE,
              shard.route(),
              shard.log(),
              shard.history(),
              shard.log().last().index(),
              shard.origin() == NodeSurvey.Origin.REPLACED_FILES ? Trust.REPLACED : Trust.FULL,
              shard.lastSeenIndex(),
              extended.map(NodeSurvey.Replica::damagedStreams).orElse(shard.damagedStreams()),
              extended
                  .map(NodeSurvey.Replica::countDamagedStreams)
                  .orElse(shard.countDamagedStreams())));
    }
  }

  private long findLastSeenIndex(NodeSurvey.Replica replica) {
    return survey.nodes.values().stream()
        .flatMap(node -> node.salvage().shards().stream())
        .filter(shard -> shard.route().id() == replica.route().id())
        .mapToLong(NodeSurvey.SalvagedShard::lastSeenIndex)
        .reduce(replica.log().last().index(), Math::max);
  }
}
