package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import org.junit.jupiter.api.Test;

/** A Durable Streams client decodes all pages of a stream with the first page's content type. */
class PlaceholderContentTypeTest {
  private static final Query DESCRIBE_CONFIGURED = new Query.DescribeConfigured("chat");

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @Test
  void streamThatAnAbortCreatedIsNotFoundUntilItsFirstOpen() {
    Command.Open retry = (Command.Open) new TestAttempt("chat", 1, 2).open();
    shard.execute(new Command.Abort(new TestAttempt("chat", 1, 1).id(), retry.startedAtMs()));

    assertThat(shard.call(new Query.Describe("chat"))).isInstanceOf(Response.Described.class);
    assertThat(shard.call(DESCRIBE_CONFIGURED))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.STREAM_NOT_FOUND));

    shard.execute(retry);

    assertThat(shard.call(DESCRIBE_CONFIGURED))
        .isInstanceOfSatisfying(
            Response.Described.class,
            described -> assertThat(described.stream().contentType()).isEqualTo("text/plain"));
  }
}
