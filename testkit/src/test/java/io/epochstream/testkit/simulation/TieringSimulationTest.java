package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import net.bytebuddy.asm.Advice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation of tiering notices a lost object and a hidden stream. */
class TieringSimulationTest {
  private static final int MAX_SEED = 100;

  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug(
            "an extent precedes its object",
            "shard.tier.ObjectPacker",
            "uploadObject",
            PlantedBug.removeCalls("uploadObject")),
        new PlantedBug(
            "an object is collected although a state names it",
            "server.backup.RecordRetention",
            "isExpired",
            Advice.to(PlantedBug.ReturnTrue.class)),
        new PlantedBug(
            "an archived name seems to be absent",
            "shard.leader.NameRecaller",
            "requireLocalName",
            Advice.to(PlantedBug.ReturnTrue.class)));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void someSeedReportsAViolation(PlantedBug bug) throws Exception {
    bug.runPlanted(
        () ->
            assertThat(
                    LongStream.rangeClosed(1, MAX_SEED)
                        .mapToObj(seed -> Simulation.runTieringSeed(seed, null).failure())
                        .filter(Objects::nonNull)
                        .filter(failure -> failure.contains("violation: "))
                        .findFirst())
                .isPresent());
  }
}
