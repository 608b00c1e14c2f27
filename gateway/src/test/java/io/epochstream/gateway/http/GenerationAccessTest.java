package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.token.Grant;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which grants cover the generations of a name. */
class GenerationAccessTest {
  private static final String FIRST = StreamNames.pinGeneration("chat", "run-1");
  private static final String SECOND = StreamNames.pinGeneration("chat", "run-2");
  private static final Request SEED =
      new Command.Seed(
          FIRST, "", List.of(new SeedRange(SECOND, 1, 0, 1)), List.of(), "text/plain", "", 1);
  private static final Request LIST_GENERATIONS =
      new Query.ListStreams(ScanCursor.START, StreamNames.getConversation("chat"), true, 0, 1);
  private static final Request READ_CONVERSATION =
      new Query.Describe(StreamNames.getConversation("chat"));

  @Test
  void grantOnThePlainNameCoversItsGenerationsAndNoOtherName() {
    Grant grant = Grant.forStream(Grant.Action.ADMIN, "chat");

    assertThat(List.of(new Query.Describe(FIRST), SEED, LIST_GENERATIONS, READ_CONVERSATION))
        .allMatch(request -> isAllowed(grant, request));
    assertThat(
            List.of(
                new Query.Describe(StreamNames.pinGeneration("chat2", "run-1")),
                new Query.ListStreams(ScanCursor.START, "chat", true, 0, 1)))
        .noneMatch(request -> isAllowed(grant, request));
  }

  @Test
  void grantOnOneGenerationReachesNoOther() {
    Grant grant = Grant.forStream(Grant.Action.ADMIN, FIRST);

    assertThat(isAllowed(grant, new Query.Describe(FIRST))).isTrue();
    assertThat(
            List.of(
                new Query.Describe(SECOND),
                new Query.Describe("chat"),
                new Command.Supersede(FIRST, SECOND),
                SEED,
                LIST_GENERATIONS,
                READ_CONVERSATION))
        .noneMatch(request -> isAllowed(grant, request));
  }

  @Test
  void writerCannotFork() {
    Grant grant = Grant.forStream(Grant.Action.WRITE, "chat");

    assertThat(
            List.of(
                SEED,
                new Command.Supersede(FIRST, SECOND),
                new Command.Redirect(FIRST, "other", new Redirection("workflow", "", 0))))
        .noneMatch(request -> isAllowed(grant, request));
  }

  private static boolean isAllowed(Grant grant, Request request) {
    Access access = Access.of(request);
    return grant.includes(
        new Grant(
            Grant.Action.valueOf(access.action().name()), access.stream(), access.isPrefix()));
  }
}
