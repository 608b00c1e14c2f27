package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import org.junit.jupiter.api.Test;

/** Handshakes whose token a node rejects. */
class ChannelTokenTest extends ChannelFixture {
  private static final Response.Refused EXPIRED =
      new Response.Refused(ErrorCode.UNAUTHENTICATED, "the access token expired");

  private static final class ExpiredPermissions implements Permissions {
    @Override
    public Response.Refused findRefusal(Request request) {
      return EXPIRED;
    }

    @Override
    public Response.Refused findAuthenticationFailure(long nowMs) {
      return EXPIRED;
    }
  }

  private String token = "expiring";

  @Test
  void tokenThatExpiresInADelayedHandshakeIsReplaced() {
    openAttemptDuringAPause("renewed");
    assertThat(responses).containsExactly(OPENED);
  }

  @Test
  void expiredTokenWithoutAReplacementFailsTheRequests() {
    openAttemptDuringAPause("expiring");
    assertThat(responses).containsExactly(EXPIRED);
  }

  private void openAttemptDuringAPause(String nextToken) {
    cluster.authenticator =
        credential ->
            credential.equals("expiring") ? new ExpiredPermissions() : Permissions.UNRESTRICTED;
    client.close();
    client = cluster.createClient(ChannelOptions.DEFAULT.withTokenSupplier(() -> token));
    cluster.nodes.forEach(node -> node.process.setPaused(true));
    sendRequests(OPEN);
    cluster.runForMillis(3500);
    token = nextToken;
    cluster.nodes.forEach(node -> node.process.setPaused(false));
    cluster.runForMillis(3000);
  }
}
