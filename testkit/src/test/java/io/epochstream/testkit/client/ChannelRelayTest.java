package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.DelayBudget;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 1 is the relay, and node 2 the leader. */
class ChannelRelayTest extends ChannelFixture {
  enum RelayFault {
    KILLED,
    PAUSED,
    POWERED_OFF,
    ISOLATED
  }

  private int sequence;
  private double delayShare = 1;

  @BeforeEach
  void chooseRelay() {
    startClient(ChannelOptions.DEFAULT.withSoftConnectionLimit(1));
  }

  private void startClient(ChannelOptions options) {
    client.close();
    client = cluster.createClient(options);
    cluster.nodes.forEach(node -> node.sessions.setDelayShareSource(() -> delayShare));
    openAttempt();
    appendRecords(30);
    // Node 2 or 3 may have been the seed.
    cluster.network.resetConnections("node2", 1);
    cluster.network.resetConnections("node3", 1);
    cluster.electLeader(1, 0, 1, 2);
    cluster.runForMillis(5);
    appendRecords(3);
    responses.clear();
  }

  @Test
  void atTheConnectionLimitAWholeAttemptGoesThroughTheRelay() {
    cluster.network.getLink("client", "node2").setConditions(1, 0);
    appendRecords(1);

    sendRequests(OPEN, new Command.Prepare(ATTEMPT, sequence, false), new Command.Commit(ATTEMPT));
    cluster.runForMillis(3);
    assertThat(responses)
        .containsExactly(
            new Response.Appended(sequence),
            OPENED,
            new Response.Done(),
            new Response.Committed(0, 0));
  }

  @Test
  void connectionLimitAlsoHoldsOnLightlyLoadedNodes() {
    delayShare = 0;
    cluster.electLeader(0, 0, 1, 2);
    chooseRelay();
    appendRecords(50);
    responses.clear();

    cluster.network.getLink("client", "node2").setConditions(1, 0);
    appendRecords(1);
    assertThat(responses).containsExactly(new Response.Appended(sequence));
  }

  @Test
  void relayFollowsAChangeOfLeader() {
    cluster.network.getLink("client", "node3").setConditions(1, 0);
    cluster.network.setPoweredOn("node2", false);
    appendRecords(3);
    assertThat(responses).isEmpty();

    cluster.electLeader(2, 0, 2);
    cluster.runForMillis(20);
    assertThat(responses).hasSize(3).endsWith(new Response.Appended(sequence));
  }

  @Test
  void refusalThroughTheRelayReachesTheCaller() {
    cluster.script = request -> new Response.Refused(ErrorCode.FENCED, "scripted");
    appendRecords(1);
    assertThat(getRefusalCodes()).containsExactly(ErrorCode.FENCED);
  }

  @ParameterizedTest
  @EnumSource
  void withDefaultOptionsPrepareDoesNotWaitForAFailedRelay(RelayFault fault) {
    cluster.electLeader(0, 0, 1, 2);
    startClient(ChannelOptions.DEFAULT);
    assertPreparesWithin(fault, 2);
  }

  @ParameterizedTest
  @EnumSource
  void atTheConnectionLimitPrepareWaitsOnlyForASilentRelay(RelayFault fault) {
    assertPreparesWithin(fault, fault == RelayFault.KILLED ? 2 : 280);
  }

  private void assertPreparesWithin(RelayFault fault, int timeoutMs) {
    injectFault(fault);
    appendRecords(2);
    sendRequests(new Command.Prepare(ATTEMPT, sequence, false));
    cluster.runForMillis(timeoutMs);
    assertThat(responses).hasSize(3).endsWith(new Response.Done());
  }

  @ParameterizedTest
  @EnumSource
  void appendsBypassAFailedRelayInOrder(RelayFault fault) {
    injectFault(fault);
    appendRecords(12);
    assertThat(responses).hasSize(12).allMatch(Response.Appended.class::isInstance);

    cluster.nodes.get(0).process.setPaused(false);
    appendRecords(1);
    assertThat(responses).hasSize(13);
    assertThat(cluster.stagedRecords.get(ATTEMPT))
        .map(Integer::parseInt)
        .hasSize(sequence)
        .isSorted();
  }

  private void injectFault(RelayFault fault) {
    ScriptedCluster.FakeNode relay = cluster.nodes.get(0);
    switch (fault) {
      case KILLED -> {
        relay.process.kill();
        cluster.network.resetConnections(relay.host, 1);
      }
      case PAUSED -> relay.process.setPaused(true);
      case POWERED_OFF -> cluster.network.setPoweredOn(relay.host, false);
      case ISOLATED -> cluster.network.getLink(relay.host, "node2").setConditions(1, 0);
    }
  }

  private void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      sendRequests(createAppend(sequence++));
      cluster.runForMillis(DelayBudget.LINGER_MS + 10);
    }
  }
}
