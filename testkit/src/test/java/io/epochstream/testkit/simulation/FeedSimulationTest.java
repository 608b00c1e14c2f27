package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation would notice a feed that omits a change or hides a data loss. */
class FeedSimulationTest {
  private static final int MAX_RUN_COUNT = 200;

  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug(
            "no entry for a delete",
            "shard.state.ChangeRecorder",
            "onDeleted",
            PlantedBug.removeCalls("recordDelete")),
        new PlantedBug(
            "no entry for an end",
            "shard.state.ChangeRecorder",
            "onEnded",
            PlantedBug.removeCalls("recordEnd")),
        new PlantedBug(
            "a cursor survives a data loss",
            "shard.leader.FeedQueryHandler",
            "listSegments",
            PlantedBug.removeCalls("lastSkippedIncarnation")));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void someSeedReportsAViolation(PlantedBug bug) throws Exception {
    boolean needsRebuild = bug.methodName().equals("listSegments");
    bug.runPlanted(
        () ->
            assertThat(
                    LongStream.range(0, MAX_RUN_COUNT)
                        .map(index -> index * Simulation.SEEDS_PER_FEED_RUN)
                        .filter(seed -> Simulation.hasFeedRebuild(seed) == needsRebuild)
                        .mapToObj(seed -> Simulation.runFeedSeed(seed, null).failure())
                        .filter(Objects::nonNull)
                        .filter(failure -> failure.contains("violation: the feed"))
                        .findFirst())
                .isPresent());
  }
}
