package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that reaches its leader only through a follower's relay. */
class FollowerRelayTest extends ChannelFixture {
  @BeforeEach
  void cutClientFromLeader() {
    cutLeaderFrom("client");
    sendRequests(OPEN);
    cluster.runForMillis(5000);
    assertThat(responses).containsExactly(OPENED);
    responses.clear();
    cluster.requests.clear();
  }

  @Test
  void relayWaitsForSlowLeader() {
    cluster.responseDelayNanos = TimeUnit.SECONDS.toNanos(3);
    sendRequests(createAppend(0));
    cluster.runForMillis(3500);

    assertThat(responses).containsExactly(new Response.Appended(1));
    assertThat(cluster.requests).hasSize(1);
  }

  @Test
  void relayWaitsForPlainAppendAtSilentLeader() {
    cluster.network.getLink("node1", "node2").holdPackets();
    sendRequests(
        new Command.PlainAppend(
            "s", 7, "text/plain", RecordBatch.ofStrings("a"), false, null, null));
    cluster.runForMillis(2000);
    cluster.network.releaseHeldPackets();
    cluster.runForMillis(2000);

    assertThat(responses).containsExactly(new Response.Done());
  }

  @Test
  void clientLeavesRelayThatIsCutFromLeader() {
    cutLeaderFrom("node2");
    sendRequests(createAppend(0));
    cluster.runForMillis(900);

    assertThat(responses).containsExactly(new Response.Appended(1));
  }

  private void cutLeaderFrom(String host) {
    cluster.network.getLink(host, "node1").setConditions(1, 0);
    cluster.network.getLink("node1", host).setConditions(1, 0);
  }
}
