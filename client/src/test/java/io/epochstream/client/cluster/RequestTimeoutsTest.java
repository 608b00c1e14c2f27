package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.APPEND;
import static io.epochstream.client.cluster.TestMessages.OPEN;
import static io.epochstream.client.cluster.TestMessages.OPENED;
import static io.epochstream.client.cluster.TestMessages.createOpen;
import static io.epochstream.client.cluster.TestMessages.createRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestTimeoutsTest {
  private static final long TICK_MS = Duration.ofNanos(RoutingChannel.TICK_NANOS).toMillis();
  private static final long TIMEOUT_MS = 10 * TICK_MS;

  private final ScriptedShard shard = createShard(TIMEOUT_MS);

  private static ScriptedShard createShard(long timeoutMs) {
    return new ScriptedShard(
        ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofMillis(timeoutMs)));
  }

  @Test
  void connectsToOtherReplicasOnceRequestIsLate() {
    shard.sendRequests(OPEN);
    shard.runMillis(TICK_MS - 1);
    assertThat(shard.nodes).containsOnlyKeys(1);

    shard.runMillis(1);
    assertThat(shard.nodes).containsOnlyKeys(1, 2, 3);
  }

  @Test
  void failsEachRequestAtItsOwnDeadline() {
    shard.sendRequests(OPEN);
    shard.runMillis(TICK_MS);
    shard.sendRequests(APPEND);
    shard.runMillis(TIMEOUT_MS - TICK_MS - 1);
    assertThat(shard.results).isEmpty();

    shard.runMillis(1);
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(((Response.Refused) shard.results.get(0)).detail())
        .contains("no result after " + TIMEOUT_MS + " ms", "scripted:1");

    shard.runMillis(TICK_MS);
    assertThat(shard.results).hasSize(2);
  }

  @Test
  void ignoresResponseAfterDeadline() {
    shard.sendRequests(OPEN);
    shard.runMillis(TIMEOUT_MS);
    shard.getLeader().sendResponses(OPENED);
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void reportsOverloadIfDeadlinePassesDuringBackoff() {
    shard.sendRequests(APPEND);
    shard.runMillis(TIMEOUT_MS - 1);
    shard.getLeader().sendResponses(createRefusal(ErrorCode.OVERLOADED));
    shard.runMillis(1);
    assertThat(shard.results).containsExactly(createRefusal(ErrorCode.OVERLOADED));
  }

  @Test
  void spreadsManyLatePipelinesOverSeveralTicks() {
    ScriptedShard busyShard = createShard(TICK_MS);
    for (int i = 0; i < 200; i++) {
      busyShard.sendRequests(createOpen("stream" + i));
    }
    busyShard.runMillis(TICK_MS);
    assertThat(busyShard.results).hasSize(128);

    busyShard.runMillis(TICK_MS);
    assertThat(busyShard.results).hasSize(200);
  }
}
