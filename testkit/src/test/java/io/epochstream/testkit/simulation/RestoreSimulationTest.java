package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that each rule for a data loss is needed, and that the simulation would notice its absence.
 */
class RestoreSimulationTest {
  private static final int MAX_SEED = 200;

  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug(
            "no entry for the restore",
            "shard.leader.Leader",
            "start",
            PlantedBug.removeCalls("recordRestore")),
        new PlantedBug(
            "an old chain recreates its stream",
            "core.AttemptWrites",
            "executeOpen",
            PlantedBug.removeCalls("mayHaveLostChain")),
        new PlantedBug(
            "a continuation ignores the fences of its predecessor",
            "core.GenerationCoordinator",
            "findResponseWithoutChange",
            PlantedBug.removeCalls("checkOpen")),
        new PlantedBug(
            "a commit keeps the task's attempts in other streams",
            "core.ContinuationFences",
            "listSiblingAborts",
            PlantedBug.removeCalls("add")));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void someSeedReportsAViolation(PlantedBug bug) throws Exception {
    bug.runPlanted(
        () ->
            assertThat(
                    LongStream.rangeClosed(1, MAX_SEED)
                        .mapToObj(seed -> Simulation.runRestoreSeed(seed, null).failure())
                        .filter(Objects::nonNull)
                        .filter(failure -> failure.contains("violation: "))
                        .findFirst())
                .isPresent());
  }
}
