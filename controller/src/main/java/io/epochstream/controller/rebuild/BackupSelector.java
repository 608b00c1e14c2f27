package io.epochstream.controller.rebuild;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.group.CommitHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the lossy sources of a rebuild wherever a backup has a later state. */
final class BackupSelector {
  private static final Comparator<BackupSource> ORDER =
      Comparator.comparingInt(BackupSource::groupId)
          .thenComparingLong(source -> source.last().index());

  private final RangeMap<Long, BackupSource> latestSources = TreeRangeMap.create();
  private final ClusterMap map;
  private final boolean keepsDamagedShards;

  /**
   * Adds to {@code sources} those of the groups in {@code map} that were never built, which may be
   * in another cluster's backup.
   */
  BackupSelector(ClusterMap map, List<BackupSource> sources, boolean keepsDamagedShards) {
    this.map = map;
    this.keepsDamagedShards = keepsDamagedShards;
    Stream<BackupSource> pending =
        map.getShards().stream()
            .filter(ShardDescriptor::hasProvisionalVersion)
            .map(shard -> map.findRebuiltGroup(shard.id()))
            .filter(Objects::nonNull)
            .filter(group -> group.source().kind() == Rebuild.SourceKind.BACKUP)
            .map(group -> createSource(group.source(), group.startHash(), group.endHash()));
    Stream.concat(pending, sources.stream())
        .sorted(ORDER)
        .forEachOrdered(
            source ->
                latestSources.put(Range.closedOpen(source.startHash(), source.endHash()), source));
  }

  /**
   * Returns the backups' states from which the shards of the sourceless {@code replacements}
   * descend. Until its first base, a restored shard is in no other backup.
   */
  static List<BackupSource> listAncestorSources(ClusterMap map, List<Replacement> replacements) {
    RangeMap<Long, Rebuild.Source> ancestors = TreeRangeMap.create();
    map.getRebuilds().stream()
        .flatMap(rebuild -> rebuild.groups().stream())
        .sorted(Comparator.comparingInt(Rebuild.Group::id))
        .forEachOrdered(
            group -> {
              Range<Long> hashes = Range.closedOpen(group.startHash(), group.endHash());
              switch (group.source().kind()) {
                case BACKUP -> ancestors.put(hashes, group.source());
                case NONE -> ancestors.remove(hashes);
                case REPLICA, SALVAGE -> {}
              }
            });
    return replacements.stream()
        .filter(replacement -> replacement.source().kind() == Rebuild.SourceKind.NONE)
        .flatMap(
            empty -> ancestors.subRangeMap(getHashes(empty)).asMapOfRanges().entrySet().stream())
        .map(
            entry ->
                createSource(
                    entry.getValue(),
                    entry.getKey().lowerEndpoint(),
                    entry.getKey().upperEndpoint()))
        .toList();
  }

  private static BackupSource createSource(Rebuild.Source source, long startHash, long endHash) {
    return new BackupSource(
        startHash, endHash, source.groupId(), source.last(), CommitHistory.EMPTY, source.backup());
  }

  /** Returns the hashes of {@code replacements} that may lose commits. */
  static RangeSet<Long> listLossyHashes(List<Replacement> replacements) {
    RangeSet<Long> hashes = TreeRangeSet.create();
    replacements.stream()
        .filter(replacement -> !replacement.lossless())
        .forEach(replacement -> hashes.add(getHashes(replacement)));
    return hashes;
  }

  /** Returns whether {@code backup} may replace {@code planned}, once logs have extended it. */
  static boolean isUseful(BackupSource backup, Replacement planned) {
    SourceSelector.Candidate candidate = planned.candidate();
    return planned.range().startHash() < backup.endHash()
        && backup.startHash() < planned.range().endHash()
        && (isBetter(backup, planned)
            || (candidate != null && !candidate.damagedStreams().isEmpty()));
  }

  private static Range<Long> getHashes(Replacement replacement) {
    return Range.closedOpen(replacement.range().startHash(), replacement.range().endHash());
  }

  /** Divides {@code planned} where its best source changes, in hash order. */
  List<Replacement> selectSources(Replacement planned) {
    RangeMap<Long, Optional<BackupSource>> sources = TreeRangeMap.create();
    sources.put(getHashes(planned), Optional.empty());
    latestSources
        .subRangeMap(getHashes(planned))
        .asMapOfRanges()
        .forEach(
            (hashes, backup) -> {
              if (isBetter(backup, planned) || losesLess(backup, planned.candidate())) {
                sources.put(hashes, Optional.of(backup));
              }
            });
    return sources.asMapOfRanges().entrySet().stream()
        .map(entry -> createReplacement(planned, entry.getKey(), entry.getValue().orElse(null)))
        .toList();
  }

  /** Returns the part of {@code planned} with {@code hashes}, from {@code backup} if not null. */
  private static Replacement createReplacement(
      Replacement planned, Range<Long> hashes, @Nullable BackupSource backup) {
    return new Replacement(
        new ClusterSurvey.FailedRange(
            planned.range().shardId(), hashes.lowerEndpoint(), hashes.upperEndpoint()),
        planned.voters(),
        planned.generation(),
        backup == null ? planned.source() : backup.toSource(planned.voters().nodeIds().get(0)),
        backup == null ? planned.history() : backup.history(),
        planned.lossless(),
        backup == null ? planned.candidate() : null);
  }

  private boolean losesLess(BackupSource backup, SourceSelector.@Nullable Candidate candidate) {
    return !keepsDamagedShards
        && candidate != null
        && candidate.losesMoreThan(map, backup.groupId(), backup.last().index());
  }

  /** A backup has only committed entries, so a log that lacks its last one lacks a commit. */
  private static boolean isBetter(BackupSource backup, Replacement planned) {
    SourceSelector.Candidate candidate = planned.candidate();
    if (planned.lossless()) {
      return false;
    } else if (candidate == null || candidate.trust() == SourceSelector.Trust.REPLACED) {
      return true;
    }
    return backup.groupId() != candidate.route().id()
        ? backup.groupId() > candidate.route().id()
        : backup.last().index() > candidate.stateIndex()
            || (candidate.stateIndex() == candidate.log().last().index()
                && backup.last().term() > candidate.log().last().term());
  }
}
