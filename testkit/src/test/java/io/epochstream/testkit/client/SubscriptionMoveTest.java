package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.StreamChange;
import io.epochstream.testkit.client.ScriptedCluster.FakeNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's many subscriptions, whose leader keeps sending changes while it is replaced. */
class SubscriptionMoveTest extends ChannelFixture {
  private static final int SUBSCRIPTION_COUNT = 1000;

  private final FakeNode formerLeader = cluster.nodes.get(0);
  private final FakeNode newLeader = cluster.nodes.get(1);

  @BeforeEach
  void subscribeToStreams() {
    formerLeader.keepsSubscribers = true;
    for (int index = 0; index < SUBSCRIPTION_COUNT; index++) {
      subscribeToStream("s" + index);
    }
    runWithChanges(1000);
    assertThat(formerLeader.subscribers).hasSize(SUBSCRIPTION_COUNT);
  }

  @Test
  void subscriptionsLeaveAFollowerGradually() {
    cluster.electLeader(1, 0, 1, 2);
    runWithChanges(500);
    assertThat(newLeader.subscribers).hasSizeBetween(100, 300);

    runWithChanges(2500);
    assertThat(newLeader.subscribers).hasSize(SUBSCRIPTION_COUNT);
    assertThat(formerLeader.subscribers).isEmpty();
    assertThat(responses).isEmpty();
  }

  @Test
  void subscriptionsLeaveASilentLeaderAtOnce() {
    formerLeader.process.setPaused(true);
    cluster.runForMillis(75);
    cluster.electLeader(1, 1, 2);
    cluster.runForMillis(10);

    assertThat(newLeader.subscribers).hasSize(SUBSCRIPTION_COUNT);
  }

  @Test
  void subscriptionsSoonLeaveALeaderThatHasMissedTheElection() {
    cluster.electLeader(1, 1, 2);
    runWithChanges(120);

    assertThat(newLeader.subscribers).hasSize(SUBSCRIPTION_COUNT);
  }

  @Test
  void subscriptionsSoonLeaveAFollowerThatFallsSilent() {
    cluster.electLeader(1, 0, 1, 2);
    runWithChanges(500);
    formerLeader.process.setPaused(true);
    cluster.runForMillis(120);

    assertThat(newLeader.subscribers).hasSize(SUBSCRIPTION_COUNT);
  }

  private void runWithChanges(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      formerLeader.subscribers.stream()
          .reduce((earlier, later) -> later)
          .ifPresent(subscriber -> subscriber.onChange(new StreamChange.Snapshot(null, List.of())));
      cluster.runForMillis(10);
    }
  }
}
