package io.epochstream.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangePacerTest {
  private static final Duration SPACING = Duration.ofSeconds(1);

  private final ClusterMap map =
      InitialPlacement.createClusterMap(
          IntStream.rangeClosed(1, 3)
              .mapToObj(id -> new NodeInfo(id, HostAndPort.fromParts("host", id), "m" + id, ""))
              .toList(),
          3,
          100);
  private final ChangePacer pacer = new ChangePacer(map, new SplittableRandom(1), SPACING);

  @Test
  void twoChangesStartAtOnce() {
    assertThat(countDueChanges(changePlans(2), 0)).isEqualTo(2);
  }

  @Test
  void manyChangesOnOneMachineSpreadOverTwelveSpacings() {
    List<ShardPlan> plans = changePlans(100);

    assertThat(countDueChanges(plans, 0)).isZero();
    assertThat(countDueChanges(plans, 6)).isBetween(35L, 65L);
    assertThat(countDueChanges(plans, 12)).isEqualTo(100);
  }

  @Test
  void onlyAResetRestartsTheDelay() {
    assertThat(countDueChanges(changePlans(100), 0)).isZero();
    List<ShardPlan> laterPlans = changePlans(100);
    assertThat(countDueChanges(laterPlans, 12)).isEqualTo(100);

    laterPlans.forEach(plan -> pacer.resetGroup(plan.id()));
    assertThat(countDueChanges(laterPlans, 12)).isZero();
  }

  private long countDueChanges(List<ShardPlan> plans, int elapsedSpacings) {
    return plans.stream()
        .filter(plan -> pacer.isChangeDue(plan, elapsedSpacings * SPACING.toNanos()))
        .count();
  }

  /** Gives {@code count} groups a plan with their actual voters in reverse order. */
  private List<ShardPlan> changePlans(int count) {
    List<ShardPlan> plans =
        map.getPlans().stream()
            .limit(count)
            .map(
                plan ->
                    new ShardPlan(
                        plan.version().createSuccessor(1),
                        plan.id(),
                        plan.startHash(),
                        plan.endHash(),
                        plan.weight(),
                        Lists.reverse(
                            requireNonNull(map.findShard(plan.id())).membership().voters())))
            .toList();
    plans.forEach(map::mergeRecord);
    return plans;
  }
}
