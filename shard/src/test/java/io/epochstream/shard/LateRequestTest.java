package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that arrive after a shard has removed what they need. */
class LateRequestTest {
  private static final String NAME = "chat";
  private static final String GENERATION = StreamNames.pinGeneration(NAME, "run-1");
  private static final long TTL_MS = 10_000;
  private static final long PURGE_TIME_MS = 2 * ShardSettings.DEFAULT.tombstoneGraceMs();

  private final TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);

  @Test
  void requestsFromBeforeTheDeadlineExpireNoGeneration() {
    shard.execute(createStream(new Expiry(TTL_MS, Expiry.UNSET)));
    shard.execute(new TestAttempt(GENERATION, 1, 1).writeAll("record"));
    RequestContext context = RequestContext.issuedAt(shard.getLeader().loop.nanoTime());
    shard.runFor(TTL_MS + 1_000);

    for (Request request :
        List.of(
            createStream(new Expiry(TTL_MS, Expiry.UNSET)),
            new Query.Read(StreamNames.getConversation(NAME), 0, 0, 100))) {
      assertThat(callWithContext(request, context)).isNotInstanceOf(Response.Refused.class);
    }

    assertThat(callWithContext(new Query.Read(GENERATION, 0, 0, 100), context))
        .isInstanceOf(Response.Records.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readFromBeforeTheDeadlineFindsItsStream(boolean isOvertaken) throws Exception {
    shard.execute(createStream(new Expiry(TTL_MS, Expiry.UNSET)));
    RequestContext context = RequestContext.issuedAt(shard.getLeader().loop.nanoTime());
    shard.runFor(TTL_MS + 1_000);
    if (isOvertaken) {
      Response unused = shard.call(new Query.Describe(NAME));
    } else {
      shard.runFor(65_000);
    }

    Response response = callWithContext(new Query.Read(NAME, 0, 0, 100), context);

    KnownIssues.expectFailure(
        "A delayed read does not prevent an expiry",
        "to be an instance of: io.epochstream.protocol.Response.Records",
        () -> assertThat(response).isInstanceOf(Response.Records.class));
  }

  @Test
  void waitingReaderLearnsOfAnIncarnationWhoseTombstoneIsPurged() throws Exception {
    var absent =
        (Response.Absent) shard.call(new Query.DescribeAwaited(NAME, Query.DescribeAwaited.ANY));
    shard.execute(createStream(Expiry.NEVER), new Command.Delete(NAME, 0));
    shard.runFor(PURGE_TIME_MS);

    Response response = shard.call(new Query.DescribeAwaited(NAME, absent.deletedIncarnation()));

    KnownIssues.expectFailure(
        "A waiting reader can miss an incarnation whose tombstone is purged",
        "to be an instance of: io.epochstream.protocol.Response.Refused",
        () -> assertThat(response).isInstanceOf(Response.Refused.class));
  }

  /** Once the history is deleted, only the reference lets a resolver end the stream. */
  @Test
  void lateReaderFindsTheReferenceOfAWorkflowThatNeverWrote() throws Exception {
    shard.execute(new Command.Register(GENERATION, "reference"));
    shard.runFor(PURGE_TIME_MS);

    var absent =
        (Response.Absent)
            shard.call(new Query.DescribeAwaited(GENERATION, Query.DescribeAwaited.ANY));

    KnownIssues.expectFailure(
        "A late reader waits indefinitely for a deleted workflow that never wrote",
        "expected: \"reference\"",
        () -> assertThat(absent.reference()).isEqualTo("reference"));
  }

  private Response callWithContext(Request request, RequestContext context) {
    List<Response> responses = new ArrayList<>();
    shard
        .getLeader()
        .replica
        .submit(
            request,
            request.getRoutingHash(),
            null,
            /* isValidatedJson= */ false,
            context,
            responses::add);
    shard.runUntil(() -> !responses.isEmpty());
    return responses.get(0);
  }

  private static Command createStream(Expiry expiry) {
    return new Command.Create(NAME, TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false);
  }
}
