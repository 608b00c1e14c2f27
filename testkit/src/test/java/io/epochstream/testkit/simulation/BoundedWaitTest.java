package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Bounds the wait of every append and of every tail on a healthy node, while one fault starts,
 * lasts and ends. Nodes are named by their index among the shard's voters, so node 0 leads at
 * first.
 */
class BoundedWaitTest {
  private static final Duration WAIT_LIMIT = Duration.ofMillis(750);

  /** The longer fault outlasts a session and the suspension delay. */
  private static final List<Duration> FAULT_DURATIONS =
      List.of(Duration.ofMillis(1700), Duration.ofSeconds(13));

  private enum NodeFault {
    KILL,
    GRACEFUL_RESTART,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    STALLED_DISK
  }

  @ParameterizedTest
  @CsvSource({"0,1,true", "0,2,true", "1,2,true", "0,1,false", "1,0,false", "1,2,false"})
  void cutLinkDelaysNoAppendOrTail(int sourceIndex, int targetIndex, boolean bothDirections) {
    for (Duration duration : FAULT_DURATIONS) {
      try (SimulatedCluster cluster = startCluster()) {
        String source = getVoter(cluster, sourceIndex).getHost();
        String target = getVoter(cluster, targetIndex).getHost();
        WaitRecorder recorder = new WaitRecorder(cluster, cluster.nodes);

        for (int lossProbability : List.of(1, 0)) {
          cluster.network.getLink(source, target).setConditions(lossProbability, 0);
          cluster
              .network
              .getLink(target, source)
              .setConditions(bothDirections ? lossProbability : 0, 0);
          recorder.runAppends(duration);
        }
        assertBoundedWaits(recorder, duration);
        assertThat(cluster.getNode(1).getGroupStatuses())
            .as("at most one handover in each direction")
            .allMatch(status -> status.term() <= 3);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void failedNodeDelaysNoAppendOrTailElsewhere(NodeFault fault) {
    for (Duration duration : FAULT_DURATIONS) {
      for (int index = 0; index < 2; index++) {
        try (SimulatedCluster cluster = startCluster()) {
          SimulatedNode failed = getVoter(cluster, index);
          WaitRecorder recorder =
              new WaitRecorder(
                  cluster, cluster.nodes.stream().filter(node -> !node.equals(failed)).toList());

          Runnable undo = startFault(cluster, failed, fault);
          recorder.runAppends(duration);
          undo.run();
          assertBoundedWaits(recorder, duration);
        }
      }
    }
  }

  /** Returns the action that ends the fault. */
  private static Runnable startFault(
      SimulatedCluster cluster, SimulatedNode node, NodeFault fault) {
    SimulatedProcess process = node.getProcess();
    switch (fault) {
      case KILL -> node.kill();
      case GRACEFUL_RESTART -> node.shutDown();
      case POWER_LOSS -> node.cutPower();
      case PAUSE -> process.setPaused(true);
      case ISOLATION -> ClusterFixture.setIsolated(cluster, node, true);
      case STALLED_DISK -> process.setDiskStalled(true);
    }
    return () -> {
      process.setPaused(false);
      process.setDiskStalled(false);
      ClusterFixture.setIsolated(cluster, node, false);
      node.start();
    };
  }

  /** Includes the catch-up after the fault, and the return of the leadership. */
  private static void assertBoundedWaits(WaitRecorder recorder, Duration faultDuration) {
    recorder.runAppends(Duration.ofSeconds(8));
    assertThat(recorder.finish())
        .allSatisfy(
            (host, wait) ->
                assertThat(wait)
                    .as("the longest wait on %s, with a fault of %s", host, faultDuration)
                    .isLessThan(WAIT_LIMIT));
  }

  private static SimulatedNode getVoter(SimulatedCluster cluster, int index) {
    return cluster.getNode(
        requireNonNull(cluster.placement.map.findShard(1)).membership().voters().get(index));
  }

  private static SimulatedCluster startCluster() {
    NodeSettings settings =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            SimulationSettings.FIXED_PLACEMENT,
            64 << 10);
    SimulatedCluster cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, settings));
    cluster.runFor(Duration.ofSeconds(5));
    return cluster;
  }
}
