package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.APPEND;
import static io.epochstream.client.cluster.TestMessages.APPENDED;
import static io.epochstream.client.cluster.TestMessages.PLAIN_APPEND;
import static io.epochstream.client.cluster.TestMessages.STREAM;
import static io.epochstream.client.cluster.TestMessages.createRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResponseHandlerTest {
  private static final Response OVERLOADED = createRefusal(ErrorCode.OVERLOADED);
  private static final IncarnationCommand CLOSE =
      new Command.Close(STREAM, IncarnationCommand.ANY, "done");

  private final ScriptedShard shard =
      new ScriptedShard(ChannelOptions.DEFAULT.withOverloadTimeout(Duration.ofMillis(500)));

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "STORAGE_FULL"})
  void reportsDefiniteRefusalWithoutResending(ErrorCode code) {
    shard.sendRequests(APPEND);
    respondAndAwaitBackoff(createRefusal(code));
    assertFailedWith(code);
  }

  @Test
  void resendsIdempotentRequestWhoseResultIsUnknown() {
    shard.sendRequests(APPEND);
    respondAndAwaitBackoff(createRefusal(ErrorCode.UNAVAILABLE));
    respondAndAwaitBackoff(new Response.NotLeader(/* maybeApplied= */ true));
    respondAndAwaitBackoff(APPENDED);
    assertThat(shard.results).containsExactly(APPENDED);
  }

  @Test
  void resendsNonIdempotentRequestOnlyIfItWasNotApplied() {
    shard.sendRequests(PLAIN_APPEND);
    respondAndAwaitBackoff(new Response.NotLeader(/* maybeApplied= */ false));
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(PLAIN_APPEND);

    respondAndAwaitBackoff(new Response.NotLeader(/* maybeApplied= */ true));
    assertFailedWith(ErrorCode.UNAVAILABLE);
  }

  @Test
  void reportsUnavailableIfTransmissionBeforeRefusalMayHaveBeenApplied() {
    shard.sendRequests(APPEND);
    respondAndAwaitBackoff(createRefusal(ErrorCode.UNAVAILABLE));
    respondAndAwaitBackoff(createRefusal(ErrorCode.STORAGE_FULL));
    assertFailedWith(ErrorCode.UNAVAILABLE);
  }

  @Test
  void resendsAfterOverloadUntilOverloadTimeout() {
    shard.sendRequests(APPEND);
    respondAndAwaitBackoff(OVERLOADED);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(APPEND);

    shard.runMillis(300);
    respondAndAwaitBackoff(OVERLOADED);
    assertFailedWith(ErrorCode.OVERLOADED);
  }

  @Test
  void resendsWithRequiredIncarnationWithoutBackoff() {
    shard.sendRequests(CLOSE);
    shard.getLeader().sendResponses(new Response.NotCreated(7));
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(CLOSE.withIncarnation(7));
  }

  @Test
  void doesNotRebindCommandThatMayHaveChangedPreviousIncarnation() {
    shard.sendRequests(CLOSE);
    respondAndAwaitBackoff(new Response.NotCreated(7));
    respondAndAwaitBackoff(createRefusal(ErrorCode.UNAVAILABLE));
    respondAndAwaitBackoff(new Response.NotCreated(8));
    assertFailedWith(ErrorCode.UNAVAILABLE);
  }

  private void respondAndAwaitBackoff(Response response) {
    shard.getLeader().sendResponses(response);
    shard.awaitBackoff();
  }

  private void assertFailedWith(ErrorCode expectedCode) {
    assertThat(shard.results).map(TestMessages::getErrorCode).containsExactly(expectedCode);
    assertThat(shard.getLeader().getUnansweredRequests()).isEmpty();
  }
}
