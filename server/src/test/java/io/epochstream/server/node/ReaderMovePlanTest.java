package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.epochstream.controller.network.ControlMessage.ReaderLoad;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderMovePlanTest {
  @ParameterizedTest
  @CsvSource({
    // Equal loads: only a relayed reader moves, and only to a replica.
    "false, true,  12000, 1, 60",
    "true,  true,  12000, 1, 0",
    "false, false, 12000, 1, 0",
    // A popular stream does not fill its replicas.
    "false, true,  12500, 1, 0",
    // A restarted node gets a bounded number of readers, mostly of its own streams.
    "false, true,  0,     1, 200",
    "true,  true,  0,     1, 100",
    "true,  false, 0,     1, 20",
    // A node with more I/O loops carries more readers.
    "true,  true,  12000, 2, 100",
  })
  void moveCountFollowsTheReplicasAndTheLoads(
      boolean isLocal, boolean isOnTarget, int targetCount, int loopCount, long expectedCount) {
    var target =
        new ReaderMovePlan.Target(
            "http://db2:4437", new ReaderLoad(targetCount, loopCount), createHashes(isOnTarget));
    var plan =
        new ReaderMovePlan(
            new ReaderLoad(12_000, 1), createHashes(isLocal), List.of(target), false);

    assertThat(plan.hasTargets()).isEqualTo(expectedCount > 0);
    assertThat(
            Stream.generate(() -> plan.claimTarget(5)).limit(1000).filter(Objects::nonNull).count())
        .isEqualTo(expectedCount);
  }

  private static RangeSet<Long> createHashes(boolean containsStream) {
    return ImmutableRangeSet.of(Range.closedOpen(0L, containsStream ? 10L : 5L));
  }
}
