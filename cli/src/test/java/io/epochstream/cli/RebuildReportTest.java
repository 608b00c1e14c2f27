package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.replication.group.LogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebuildReportTest {
  @Test
  void namesLostEntriesAndEscapesStreamNamesOutsideAscii() {
    Rebuild.Source source =
        new Rebuild.Source(Rebuild.SourceKind.SALVAGE, 3, new LogPosition(2, 40), List.of(1));
    RebuildReport.RangeReport range =
        new RebuildReport.RangeReport(
            3, false, 0, 100, List.of(1, 2, 3), source, false, 45, List.of("b\u00FC\n"));

    assertThat(
            ClusterRebuildCommand.describeReport(
                new RebuildReport(
                    RebuildReport.State.PREVIEWED, "", List.of(range), List.of(), List.of())))
        .anyMatch(
            line ->
                line.contains("from index 40 of shard 3 in the damaged files of node 1")
                    && line.contains("entries through index 45 are lost"))
        .anyMatch(line -> line.contains("Stream \"b\\u00FC\\n\" has lost records"));
  }

  @Test
  void promisesNoMarkerForAShardWithoutASource() {
    Rebuild.Source source =
        new Rebuild.Source(Rebuild.SourceKind.NONE, 3, new LogPosition(0, 0), List.of(1));
    RebuildReport.RangeReport range =
        new RebuildReport.RangeReport(
            3, false, 0, 100, List.of(1, 2, 3), source, false, 45, List.of());

    assertThat(
            ClusterRebuildCommand.describeReport(
                new RebuildReport(
                    RebuildReport.State.PREVIEWED, "", List.of(range), List.of(), List.of())))
        .anyMatch(line -> line.contains("All its streams are lost"))
        .noneMatch(line -> line.contains("data-lost"));
  }
}
