package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.testsupport.KnownIssues;
import org.junit.jupiter.api.Test;

/** A Durable Streams client decodes all pages of a stream with the first page's content type. */
class PlaceholderContentTypeTest {
  private static final Query READ =
      new Query.Read("chat", /* incarnation= */ 0, /* offset= */ 0, /* maxBytes= */ 1024);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @Test
  void readBetweenAnAbortAndTheFirstOpenReturnsNoJsonPage() throws Exception {
    TestAttempt unopened = new TestAttempt("chat", 1, 1);
    Command.Open retry = (Command.Open) new TestAttempt("chat", 1, 2).open();
    assertThat(retry.contentType()).isEqualTo("text/plain");
    shard.execute(new Command.Abort(unopened.id(), retry.startedAtMs()));

    String firstContentType =
        shard.call(READ) instanceof Response.Records page ? page.stream().contentType() : null;
    shard.execute(retry);

    KnownIssues.expectFailure(
        "A Durable Streams reader gets `[]` in a text stream that an abort created",
        () -> assertThat(firstContentType).isNotEqualTo("application/json"));
  }
}
