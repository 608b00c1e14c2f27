package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import org.junit.jupiter.api.Test;

/**
 * A Durable Streams client decodes all pages of an incarnation with the first page's content type.
 */
class PlaceholderContentTypeTest {
  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt unopened = new TestAttempt("chat", 1, 1);
  private final TestAttempt retry = new TestAttempt("chat", 1, 2);

  @Test
  void readBetweenAnAbortAndTheFirstOpenHasTheAttemptsContentType() {
    shard.execute(new Command.Abort(unopened.id(), TestShard.START_MS, TestAttempt.CONTENT_TYPE));
    StreamInfo first = ((Response.Records) shard.call(new Query.Read("chat", 0, 0, 1024))).stream();

    shard.execute(retry.writeAll("a"));

    assertThat(first.contentType()).isEqualTo("text/plain");
    assertThat(shard.describeStream("chat").incarnation()).isEqualTo(first.incarnation());
  }

  @Test
  void closeAfterAnAbortKeepsTheAttemptsContentType() {
    shard.execute(
        new Command.Abort(unopened.id(), TestShard.START_MS, TestAttempt.CONTENT_TYPE),
        new Command.Close("chat", 0, "failed"));

    assertThat(shard.describeStream("chat").contentType()).isEqualTo("text/plain");
  }

  @Test
  void openWithAnotherContentTypeStartsAnIncarnationThatKeepsTheFences() {
    TestAttempt unopenedChild = new TestAttempt("chat", "child", 1, 1);
    shard.execute(
        new Command.Abort(unopened.id(), TestShard.START_MS),
        new Command.Abort(unopenedChild.id(), TestShard.START_MS));
    StreamInfo placeholder = shard.describeStream("chat");

    shard.execute(new TestAttempt("chat", "other", 1, 1).writeAll("a"));
    shard.writeCheckpoints();
    shard.crashNode(0);

    assertThat(placeholder.contentType()).isEqualTo("application/json");
    assertThat(shard.getErrorCode(new Query.Read("chat", placeholder.incarnation(), 0, 1024)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(shard.getErrorCode(unopened.open())).isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(unopenedChild.open())).isEqualTo(ErrorCode.FENCED);
    assertThat(shard.readStream("chat", 1024)).containsExactly("a");
  }

  @Test
  void abortOfAnAbsentGenerationStoresOnlyAFence() {
    TestAttempt zombie = new TestAttempt(StreamNames.pinGeneration("chat", "run"), 1, 1);
    shard.execute(zombie.abort());

    assertThat(shard.getErrorCode(new Query.Describe(zombie.id().stream())))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
    assertThat(shard.getErrorCode(zombie.open())).isEqualTo(ErrorCode.FENCED);
  }
}
