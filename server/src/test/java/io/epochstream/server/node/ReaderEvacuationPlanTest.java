package io.epochstream.server.node;

import static io.epochstream.server.node.ReaderEvacuationPlan.MAX_MOVES_PER_TARGET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.epochstream.controller.network.ControlMessage.ReaderLoad;
import io.epochstream.server.node.ReaderMovePlan.Target;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReaderEvacuationPlanTest {
  private final ReaderEvacuationPlan plan =
      new ReaderEvacuationPlan(
          List.of(
              createTarget("busy replica", 2100, 0),
              createTarget("replica", 2000, 0),
              createTarget("other", 0, 10)));

  @Test
  void evensOutTheReplicasAndThenUsesOtherTargetsUpToTheirShare() {
    assertThat(claimTargets(300)).isEqualTo(Map.of("busy replica", 100L, "replica", 200L));
    assertThat(claimTargets(10_000))
        .isEqualTo(
            Map.of(
                "busy replica", MAX_MOVES_PER_TARGET - 100L,
                "replica", MAX_MOVES_PER_TARGET - 200L,
                "other", (long) MAX_MOVES_PER_TARGET));
  }

  private Map<String, Long> claimTargets(int readerCount) {
    return Stream.generate(() -> plan.claimTarget(5))
        .limit(readerCount)
        .filter(Objects::nonNull)
        .collect(Collectors.groupingBy(url -> url, Collectors.counting()));
  }

  private static Target createTarget(String url, int readerCount, long startHash) {
    return new Target(
        url,
        new ReaderLoad(readerCount, 1),
        ImmutableRangeSet.of(Range.closedOpen(startHash, startHash + 10)));
  }
}
