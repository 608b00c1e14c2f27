package io.epochstream.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.List;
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
  void descriptionsAndRenewalsWaitBehindThePage() {
    shard.sendRequests(
        new Query.Describe("s"), new Query.DescribeAwaited("s", 0), new Command.RenewTtl("s"));
    for (int second = 0; second < 20; second++) {
      node.client.onFrameProgress();
      shard.runMillis(1000);
    }

    assertThat(shard.results).isEmpty();
  }

  @Test
  void pageOfAStreamWithATtlAwaitsNoFurtherResponse() {
    node.sendResponses(new Response.StagedRecords(RecordBatch.EMPTY));
    shard.sendRequests(new Query.Read("s", 1, 0, 1));
    StreamInfo info =
        new StreamInfo(
            "s", 1, "text/plain", 0, 0, false, null, new Expiry(2_000, Expiry.UNSET), "", 0, 0);
    Response page = new Response.Records(info, List.of());
    node.sendResponses(page);

    assertThat(shard.results).endsWith(page);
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
