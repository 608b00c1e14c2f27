package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.PeerMessage.GracePeriodReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GracePeriodExchangeTest {
  private long nowNanos;
  private final List<PeerMessage> sentMessages = new ArrayList<>();
  private final GracePeriodExchange exchange =
      new GracePeriodExchange(() -> nowNanos, sentMessages::add);

  @Test
  void reportThatArrivesOnTwoPathsIsForwardedOnce() {
    exchange.handleReport(new GracePeriodReport(1_000, 1));
    exchange.handleReport(new GracePeriodReport(1_000, 2));

    assertThat(sentMessages).containsExactly(new GracePeriodReport(1_000, 2));
  }

  @Test
  void probeIsForwardedOncePerIntervalUnlessItsHopCountIsLower() {
    for (int hopCount : new int[] {3, 3, 4, 1, 2}) {
      exchange.handleReport(new GracePeriodReport(0, hopCount));
    }
    nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
    exchange.handleReport(new GracePeriodReport(0, 6));
    exchange.handleReport(new GracePeriodReport(0, 5));

    assertThat(sentMessages)
        .containsExactly(
            new GracePeriodReport(0, 4), new GracePeriodReport(0, 2), new GracePeriodReport(0, 6));
  }

  @Test
  void reportsKeepNoUnusedSessionOpen() {
    TestCluster cluster = new TestCluster(1, 2, 1);
    ScriptedPeer first = new ScriptedPeer(cluster, 1);
    cluster.network.acceptPeers(first.loop, first.transport::accept);
    ScriptedPeer second = new ScriptedPeer(cluster, 2);
    cluster.waitUntil("the session", () -> first.transport.isAlive(2));
    second.retainsSession = false;

    for (int i = 0; i < 350; i++) {
      first.transport.broadcast(new GracePeriodReport(1_000, 6));
      first.transport.broadcast(new GracePeriodReport(0, 6));
      second.transport.broadcast(new GracePeriodReport(0, 6));
      cluster.runMillis(100);
    }

    assertThat(first.received).isNotEmpty();
    assertThat(first.transport.isAlive(2)).isFalse();
  }

  @Test
  void echoOverASlowLinkEnds() {
    exchange.setSource(() -> 1_000);
    exchange.runTick();
    for (int i = 0; i < Math.min(100, sentMessages.size()); i++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(300);
      exchange.handleReport((GracePeriodReport) sentMessages.get(i));
    }

    assertThat(sentMessages).hasSize(6);
  }
}
