package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(value = 30, unit = TimeUnit.MINUTES)
class SimulationTest {
  private static final int SEED_COUNT = 300;
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Test
  void everySeedKeepsThePromisesAndTheSeedsReachEveryFault() {
    Set<String> events = new HashSet<>();
    Simulation.runSeeds(
        1,
        SEED_COUNT,
        THREAD_COUNT,
        result -> {
          assertThat(result.failure())
              .as("bin/epochstream simulate --seed %d --trace", result.seed())
              .isNull();
          events.addAll(result.eventCounts().elementSet());
          return true;
        });
    for (FaultKind kind : FaultKind.values()) {
      assertThat(events).contains("fault: " + kind);
    }
    assertThat(String.join("\n", events))
        .contains(
            "installs a snapshot",
            "sets its suspended voters",
            "torn tail",
            "a stream expired",
            "placement: SPLIT",
            "placement: MOVE",
            "placement: CONTROLLER_MOVE",
            "Discarding all replicas",
            "restore: a stream lacks commits",
            "restore: a prepared attempt was kept",
            "restore: a token got 410",
            "restore: a write got SUPERSEDED",
            "savepoints: a rollback",
            "savepoints: a zombie",
            "backup: a restore had to reach the last 10 s",
            "backup: a restore to an earlier time",
            "backup: a write took effect after its timeout",
            "backup: an object expired",
            "rebuild: BACKUP",
            "tiering: ARCHIVED_NAMES",
            "tiering: RECALLED_NAMES",
            "keeps its old records",
            "ZOMBIES_REFUSED",
            "OUTCOMES_LOST");
  }

  @Test
  void aSeedRepeatsExactlyOnAnotherThreadAndWithTracing() {
    Map<Long, SimulationResult> expected = new HashMap<>();
    Simulation.runSeeds(1, 10, THREAD_COUNT, result -> expected.put(result.seed(), result) == null);
    expected.forEach(
        (seed, result) -> assertThat(Simulation.runSeed(seed, line -> {})).isEqualTo(result));
    assertThat(expected.values())
        .extracting(SimulationResult::traceHash)
        .hasSize(10)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @MethodSource("io.epochstream.testkit.simulation.PlantedBug#listSavepointBugs")
  void someSavepointSeedReportsAViolationForAPlantedBug(PlantedBug bug) throws Exception {
    bug.runPlanted(
        () -> {
          boolean isReported =
              LongStream.rangeClosed(1, SEED_COUNT)
                  .mapToObj(
                      seed -> String.valueOf(Simulation.runSavepointSeed(seed, null).failure()))
                  .anyMatch(failure -> failure.contains("violation: "));
          assertThat(isReported).isTrue();
        });
  }

  /** A crash or a timeout does not count: a check must report a wrong or late answer. */
  @ParameterizedTest
  @MethodSource("io.epochstream.testkit.simulation.PlantedBug#listBugs")
  void someSeedReportsAViolationForAPlantedBug(PlantedBug bug) throws Exception {
    List<String> violations = new ArrayList<>();
    bug.runPlanted(
        () ->
            Simulation.runSeeds(
                1,
                SEED_COUNT,
                THREAD_COUNT,
                result -> {
                  if (result.failure() != null && result.failure().contains("violation: ")) {
                    violations.add(result.failure());
                  }
                  return violations.isEmpty();
                }));
    assertThat(violations).isNotEmpty();
  }
}
