package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the backup's simulation notices a lost commit and a lost object. */
class BackupSimulationTest {
  private static final int MAX_SEED = 100;

  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug(
            "a restore applies no log",
            "server.salvage.BackupReplay$LogReplay",
            "applyEntries",
            PlantedBug.removeCalls("min")),
        new PlantedBug(
            "a deletion precedes its horizon",
            "server.backup.BackupCollector",
            "deleteExpiredObjects",
            PlantedBug.removeCalls("raiseHorizon")));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void someSeedReportsAViolation(PlantedBug bug) throws Exception {
    bug.runPlanted(
        () ->
            assertThat(
                    LongStream.rangeClosed(1, MAX_SEED)
                        .mapToObj(seed -> Simulation.runBackupSeed(seed, null).failure())
                        .filter(Objects::nonNull)
                        .filter(failure -> failure.contains("violation: "))
                        .findFirst())
                .isPresent());
  }
}
