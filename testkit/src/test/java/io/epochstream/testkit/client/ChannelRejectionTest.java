package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.session.Permissions;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that reject a token which the others accept. */
class ChannelRejectionTest extends ChannelFixture {
  private static final Response.Refused UNKNOWN_KEY =
      new Response.Refused(ErrorCode.UNAUTHENTICATED, "the token's key is unknown");

  private static final class RejectedPermissions implements Permissions {
    @Override
    public Response.Refused findRefusal(Request request) {
      return UNKNOWN_KEY;
    }

    @Override
    public Response.Refused findAuthenticationFailure(long nowMs) {
      return UNKNOWN_KEY;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneRejectingSeedFailsNoWork(int nodeIndex) {
    cluster.electLeader((nodeIndex + 1) % 3, 0, 1, 2);
    rejectConnections(nodeIndex);
    subscribeToStream("s");
    sendRequests(OPEN);
    cluster.runForMillis(3000);
    assertThat(responses).containsExactly(OPENED);
    assertThat(changes).hasSize(1);
  }

  @Test
  void oneRejectingMemberFailsNoWork() {
    openAttempt();
    rejectConnections(2);
    subscribeToStream("s");
    cluster.runForMillis(3000);
    assertThat(responses).isEmpty();
    assertThat(changes).hasSize(1);
  }

  @Test
  void rejectingMajorityFailsTheWork() {
    openAttempt();
    rejectConnections(0, 1);
    subscribeToStream("s");
    cluster.runForMillis(3000);
    assertThat(responses).containsExactly(UNKNOWN_KEY);
  }

  @Test
  void rejectionByTheOnlyRunningSeedFailsTheWork() {
    cluster.nodes.subList(1, 3).forEach(node -> node.process.kill());
    rejectConnections(0);
    sendRequests(OPEN);
    cluster.runForMillis(6000);
    assertThat(responses).containsExactly(UNKNOWN_KEY);
  }

  @Test
  void oldRejectionDoesNotCountTowardsMajority() {
    openAttempt();
    rejectConnections(1, 2);
    subscribeToStream("s");
    cluster.runForMillis(3000);
    assertThat(responses).containsExactly(UNKNOWN_KEY);
    responses.clear();
    cluster.nodes.get(1).process.kill();
    cluster.runForMillis(10_000);

    subscribeToStream("s");
    cluster.runForMillis(3000);
    assertThat(responses).isEmpty();
  }

  private void rejectConnections(int... nodeIndexes) {
    for (int index : nodeIndexes) {
      ScriptedCluster.FakeNode node = cluster.nodes.get(index);
      node.nodeAuthenticator = credential -> new RejectedPermissions();
      cluster.network.resetConnections(node.host, 1);
    }
    cluster.runForMillis(10);
  }
}
