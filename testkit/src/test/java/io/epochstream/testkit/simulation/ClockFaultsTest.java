package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockFaultsTest {
  private static final long DAY_MS = 86_400_000;
  private static final String EXPIRING = "expiring";

  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);
  private final ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void majorityThatRestartsWithWrongClocksDeletesAndFencesNothing() {
    client.createStream(EXPIRING, DAY_MS);
    List<SimulatedNode> majority = cluster.nodes.subList(0, 2);
    for (SimulatedNode node : majority) {
      node.kill();
      node.setClockOffsetMillis(2 * DAY_MS);
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(7));
    client.commitRecord(1);
    assertThat(client.sendRequest(new Command.Delete(ScriptedClient.STREAM, 0)))
        .isInstanceOf(Response.Done.class);

    majority.forEach(node -> node.setClockOffsetMillis(0));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
    client.commitRecord(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {-2 * DAY_MS, -11_000, 11_000, 2 * DAY_MS})
  void onlyTheNodeWithTheWrongClockIsUnreadyEvenIfItHasNoReplica(long offsetMs) {
    cluster.addNode("machine4");
    cluster.runFor(Duration.ofSeconds(5));
    for (SimulatedNode node : cluster.nodes) {
      node.setClockOffsetMillis(offsetMs);
      cluster.runFor(Duration.ofSeconds(35));
      assertThat(cluster.nodes).filteredOn(other -> !other.isReady()).containsExactly(node);
      node.setClockOffsetMillis(0);
    }
    assertThat(cluster.nodes.get(3).getGroupStatuses()).isEmpty();
  }
}
