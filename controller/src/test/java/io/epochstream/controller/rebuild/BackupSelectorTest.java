package io.epochstream.controller.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.Quorum;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupSelectorTest {
  private static final LogPosition SALVAGED = new LogPosition(2, 100);

  /** The salvaged state of shard 5 is at index 100, and has damaged streams. */
  @ParameterizedTest
  @CsvSource({
    "5, 100, 1, false, BACKUP",
    "5, 99, 1, false, SALVAGE",
    "5, 90, 500, false, BACKUP",
    "5, 90, 500, true, SALVAGE",
    "4, 90, 500, false, BACKUP",
    "4, 90, 10, false, SALVAGE",
    "4, 900, 500, false, SALVAGE"
  })
  void backupReplacesADamagedStateOnlyIfItLosesLess(
      int groupId,
      long index,
      int damagedStreamCount,
      boolean keepsDamagedShards,
      Rebuild.SourceKind expectedKind) {
    BackupSource backup =
        new BackupSource(
            0,
            1000,
            groupId,
            new LogPosition(2, index),
            CommitHistory.EMPTY,
            new Rebuild.BackupLocation("url", "base", Long.MAX_VALUE));

    assertThat(
            new BackupSelector(new ClusterMap(), List.of(backup), keepsDamagedShards)
                .selectSources(planSalvage(damagedStreamCount)))
        .extracting(replacement -> replacement.source().kind())
        .containsExactly(expectedKind);
  }

  /** Shard 5 has 99 entries, after a rebuild from index 40 of shard 2 or from nothing. */
  @ParameterizedTest
  @CsvSource({
    "REPLICA, 900, 2, SALVAGE",
    "REPLICA, 900, 99, SALVAGE",
    "REPLICA, 900, 100, BACKUP",
    "REPLICA, 30, 109, SALVAGE",
    "REPLICA, 30, 110, BACKUP",
    "NONE, 900, 500, SALVAGE"
  })
  void entriesThatARebuildDiscardedOutweighNoLaterEntry(
      Rebuild.SourceKind rebuiltKind,
      long index,
      int damagedStreamCount,
      Rebuild.SourceKind expectedKind) {
    LogPosition last =
        rebuiltKind == Rebuild.SourceKind.NONE ? LogPosition.ORIGIN : new LogPosition(2, 40);
    Rebuild.Source source = new Rebuild.Source(rebuiltKind, 2, last, List.of(1));
    Rebuild.Group group = new Rebuild.Group(5, 0, 1000, List.of(1), List.of(), 0, source, false);
    ClusterMap map = new ClusterMap();
    map.mergeRecord(new Rebuild(List.of(2), List.of(1), List.of(), 0, 0, List.of(group)));
    BackupSource backup =
        new BackupSource(
            0,
            1000,
            2,
            new LogPosition(2, index),
            CommitHistory.EMPTY,
            new Rebuild.BackupLocation("url", "base", Long.MAX_VALUE));

    assertThat(
            new BackupSelector(map, List.of(backup), /* keepsDamagedShards= */ false)
                .selectSources(planSalvage(damagedStreamCount)))
        .extracting(replacement -> replacement.source().kind())
        .containsExactly(expectedKind);
  }

  private static Replacement planSalvage(int damagedStreamCount) {
    return new Replacement(
        new ClusterSurvey.FailedRange(5, 0, 1000),
        new VoterSelector.Voters(List.of(1), List.of()),
        0,
        new Rebuild.Source(Rebuild.SourceKind.SALVAGE, 5, SALVAGED, List.of(1)),
        CommitHistory.EMPTY,
        /* lossless= */ false,
        new SourceSelector.Candidate(
            1,
            Rebuild.SourceKind.SALVAGE,
            new ShardRoute(5, 0, 1000, List.of()),
            LogSummary.create(SALVAGED, new Quorum(Configuration.NONE, Configuration.NONE)),
            CommitHistory.EMPTY,
            SALVAGED.index(),
            SourceSelector.Trust.FULL,
            SALVAGED.index(),
            List.of("damaged"),
            damagedStreamCount));
  }
}
