package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerWaitsForTheReplacementOfItsExpiredToken(boolean isReplaced) {
    client.close();
    client = cluster.createClient(ChannelOptions.DEFAULT.withTokenSupplier(() -> token));
    List<Throwable> failures = startReader();
    cluster.runForMillis(1000);

    cluster.authenticator =
        credential ->
            credential.equals("expiring") ? new ExpiredPermissions() : Permissions.UNRESTRICTED;
    IntStream.range(0, 3).forEach(index -> cluster.replaceNode(index, cluster.getTable()));
    cluster.electLeader(0, 0, 1, 2);
    cluster.runForMillis(8000);
    token = isReplaced ? "renewed" : token;
    cluster.runForMillis(60_000);

    assertThat(cluster.nodes.get(0).subscribers).hasSize(isReplaced ? 1 : 0);
    assertThat(failures).hasSize(isReplaced ? 0 : 1);
  }

  /** Returns a list that receives the reader's failure. */
  private List<Throwable> startReader() {
    List<Throwable> failures = new ArrayList<>();
    client
        .createPublisher("s", TailView.COMMITTED, TailPosition.START)
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(TailEvent event) {}

              @Override
              public void onError(Throwable error) {
                failures.add(error);
              }

              @Override
              public void onComplete() {}
            });
    return failures;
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
