package io.epochstream.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The response to a read arrives over 20 s, which exceeds the silence and request timeouts. */
class SlowLinkTest {
  private final ScriptedShard shard =
      new ScriptedShard(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(10)));
  private ScriptedNode node;

  @BeforeEach
  void receivePartOfAPage() {
    shard.sendRequests(
        new Query.ReadStaged("s", 1, "p", TestMessages.OPEN.attempt().epoch(), 0, 1));
    node = shard.getLeader();
    for (int second = 0; second < 20; second++) {
      node.client.onFrameProgress();
      shard.runMillis(1000);
    }
  }

  @Test
  void readCompletesOnItsFirstConnection() {
    shard.electLeader(1);
    shard.runMillis(1000);
    assertThat(shard.getLeader()).isSameAs(node);

    Response page = new Response.StagedRecords(RecordBatch.ofStrings("1"));
    node.sendResponses(page);
    assertThat(shard.results).containsExactly(page);
  }

  @Test
  void readFailsOnceTheTransferStalls() {
    assertThat(shard.results).isEmpty();
    shard.runMillis(4000);

    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
  }
}
