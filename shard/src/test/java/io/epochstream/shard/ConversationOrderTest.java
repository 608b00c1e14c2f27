package io.epochstream.shard;

import static io.epochstream.shard.TestShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer that may have completed precedes the later records of its conversation. */
class ConversationOrderTest {
  private static final String NAME = "chat";
  private static final String MESSAGE = StreamNames.pinGeneration(NAME, "message");

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt answer = createAttempt("run-1");

  @BeforeEach
  void prepareAnswer() {
    shard.execute(answer.open(), answer.append(0, "answer"), answer.prepare(1));
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    shard.runFor(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageWaitsForTheCommit(boolean isAppend) {
    Command message = createMessage(RecordBatch.ofStrings("question"));
    if (isAppend) {
      shard.execute(createMessage(RecordBatch.EMPTY));
      message =
          new Command.PlainAppend(
              MESSAGE,
              TestAttempt.CONTENT_TYPE,
              RecordBatch.ofStrings("question"),
              false,
              null,
              null);
    }
    // An execution that commits nothing does not hide the earlier one.
    shard.execute(createAttempt("run-2").open(START_MS + 1, 0));
    List<Response> responses = shard.submitSequentially(message);
    shard.runFor(1_000);

    shard.execute(answer.commit());
    shard.runUntilIdle();

    assertThat(responses).singleElement().isInstanceOf(Response.Written.class);
    assertThat(readConversation()).containsExactly("answer", "question");
  }

  @Test
  void messagePassesAnAttemptThatWasRunningAfterItsArrival() {
    List<Response> responses = submitQuestion();

    reportRunning(readResolverRequests());

    assertThat(responses).singleElement().isInstanceOf(Response.Written.class);
  }

  @Test
  void messageIgnoresTheReportForAnEarlierOne() {
    List<Response> expired = submitQuestion();
    Response.ResolverRequests earlier = readResolverRequests();
    shard.runFor(2_500);
    List<Response> responses = submitQuestion();

    reportRunning(earlier);

    assertThat(expired)
        .extracting(response -> ((Response.Refused) response).code())
        .containsExactly(ErrorCode.OVERLOADED);
    assertThat(responses).isEmpty();
    reportRunning(readResolverRequests());
    assertThat(readConversation()).containsExactly("question");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderedPrepareOfTheNextExecutionWaitsForTheOutcome(boolean isRunning) {
    TestAttempt next = createAttempt("run-2");
    Command prepare = new Command.Prepare(next.id(), 1, false, /* ordered= */ true);
    shard.execute(next.open(START_MS + 1, 0), next.append(0, "next"));

    assertThat(shard.getErrorCode(prepare)).isEqualTo(ErrorCode.IN_DOUBT);
    if (isRunning) {
      reportRunning(readResolverRequests());
    } else {
      shard.execute(answer.commit());
    }
    shard.execute(prepare, next.commit());

    assertThat(readConversation()).endsWith("next").hasSize(isRunning ? 1 : 2);
  }

  private static TestAttempt createAttempt(String generation) {
    return new TestAttempt(StreamNames.pinGeneration(NAME, generation), 1, 1);
  }

  private static Command createMessage(RecordBatch records) {
    return new Command.Create(MESSAGE, TestAttempt.CONTENT_TYPE, Expiry.NEVER, records, false);
  }

  private List<Response> submitQuestion() {
    List<Response> responses =
        shard.submitSequentially(createMessage(RecordBatch.ofStrings("question")));
    shard.runFor(300);
    return responses;
  }

  private Response.ResolverRequests readResolverRequests() {
    return (Response.ResolverRequests) shard.call(new Query.AwaitResolverRequests(0, 0, 0));
  }

  private void reportRunning(Response.ResolverRequests page) {
    long number = page.requests().get(0).lastAttemptNumber();
    assertThat(shard.call(new Query.ReportRunning(answer.id(), page.queueId(), number)))
        .isEqualTo(new Response.Done());
    shard.runFor(300);
  }

  private List<String> readConversation() {
    Query read = new Query.Read(StreamNames.getConversation(NAME), 0, 0, 1024);
    return ((Response.ConversationPage) shard.call(read))
        .entries().stream()
            .map(entry -> ((ConversationEntry.Records) entry).records())
            .flatMap(records -> TestAttempt.toStrings(records).stream())
            .toList();
  }
}
