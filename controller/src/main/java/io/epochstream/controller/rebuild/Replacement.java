package io.epochstream.controller.rebuild;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.CommitHistory;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The planned successor for one range, before it has an id. {@code candidate} is null without a
 * source on a node. {@code history} is that of the source.
 */
record Replacement(
    ClusterSurvey.FailedRange range,
    VoterSelector.Voters voters,
    long generation,
    Rebuild.Source source,
    CommitHistory history,
    boolean lossless,
    SourceSelector.@Nullable Candidate candidate) {
  Rebuild.Group toGroup() {
    return new Rebuild.Group(
        0,
        range.startHash(),
        range.endHash(),
        voters.nodeIds(),
        voters.unavailableIds(),
        generation,
        source,
        lossless);
  }

  /** Returns the log of a source that is no surveyed replica. */
  Optional<Rebuild.ComparedLog> findSourceLog() {
    return switch (source.kind()) {
      case SALVAGE, BACKUP ->
          Optional.of(new Rebuild.ComparedLog(source.groupId(), source.last(), history));
      case REPLICA, NONE -> Optional.empty();
    };
  }

  RebuildReport.RangeReport toReport() {
    return new RebuildReport.RangeReport(
        range.shardId(),
        range.endHash() == 0,
        range.startHash(),
        range.endHash(),
        voters.nodeIds(),
        source,
        lossless,
        candidate == null ? 0 : candidate.lastSeenIndex(),
        candidate == null
            ? List.of()
            : candidate.damagedStreams().stream().filter(this::containsStream).toList());
  }

  private boolean containsStream(String name) {
    long hash = StreamHash.hashName(name);
    return range.startHash() <= hash && hash < range.endHash();
  }
}
