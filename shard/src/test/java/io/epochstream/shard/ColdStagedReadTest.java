package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardCounters.Counter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the undecided attempts of an evicted stream, on the leader (0) and on a follower (1). */
class ColdStagedReadTest {
  private static final String STREAM = "chat";
  private static final TestAttempt FIRST = new TestAttempt(STREAM, "first", 1, 1);
  private static final TestAttempt SECOND = new TestAttempt(STREAM, "second", 1, 1);
  private static final TestAttempt ABORTED = new TestAttempt(STREAM, "aborted", 1, 1);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private long incarnation;

  @BeforeEach
  void writeAndEvictStream() {
    shard.execute(FIRST.open(), FIRST.append(0, "a", "b"));
    shard.execute(SECOND.open(), SECOND.append(0, "c"), SECOND.prepare(1));
    shard.execute(ABORTED.open(), ABORTED.append(0, "d"), ABORTED.abort());
    incarnation = shard.describeStream(STREAM).incarnation();
    evictStream();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readOfOneAttemptDoesNotLoadTheStream(int nodeIndex) {
    TestReplica node = shard.nodes.get(nodeIndex);
    long loadCount = node.getCount(Counter.ROW_LOADS);

    assertThat(readStaged(node, FIRST, incarnation, 0)).isEqualTo(createPage("a", "b"));
    assertThat(readStaged(node, FIRST, incarnation, 1)).isEqualTo(createPage("b"));
    assertThat(readStaged(node, SECOND, incarnation, 0)).isEqualTo(createPage("c"));

    assertThat(node.getCount(Counter.ROW_LOADS)).isEqualTo(loadCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readWithoutStoredRecordsIsAnsweredFromTheLoadedStream(int nodeIndex) {
    TestReplica node = shard.nodes.get(nodeIndex);

    assertRefused(readStaged(node, ABORTED, incarnation, 0), ErrorCode.NOT_OPEN);
    evictStream();
    assertRefused(readStaged(node, FIRST, incarnation + 1, 0), ErrorCode.STREAM_REPLACED);
    evictStream();
    assertThat(readStaged(node, FIRST, incarnation, 2)).isEqualTo(createPage());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void unwrittenChangesOverrideTheStoredRows(int nodeIndex) {
    TestReplica node = shard.nodes.get(nodeIndex);

    shard.execute(FIRST.abort());
    assertRefused(readStaged(node, FIRST, incarnation, 0), ErrorCode.NOT_OPEN);
    shard.execute(new Command.Delete(STREAM, incarnation));
    assertRefused(readStaged(node, SECOND, incarnation, 0), ErrorCode.STREAM_NOT_FOUND);
    evictStream();
    assertRefused(readStaged(node, SECOND, incarnation, 0), ErrorCode.STREAM_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void changeOfRoleRefusesARunningReadOnce(int nodeIndex) {
    List<Response> responses = submitRead(shard.nodes.get(nodeIndex), FIRST, incarnation, 0);
    shard.electLeader(1);
    shard.runUntilIdle();

    assertThat(responses).containsExactly(new Response.NotLeader(false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingFollowerReturnsNoFirstRecordOfAWithdrawnAttempt(boolean isCached) {
    TestReplica follower = shard.nodes.get(1);
    if (isCached) {
      assertRefused(readStaged(follower, ABORTED, incarnation, 0), ErrorCode.NOT_OPEN);
    }
    follower.receivesEntries = false;
    shard.execute(FIRST.abort());

    List<Response> responses = submitRead(follower, FIRST, incarnation, 0);
    shard.runUntilIdle();
    assertThat(responses).isEmpty();

    shard.deliverEntries(follower);
    answerReadIndexRequests(follower);
    answerReadIndexRequests(follower);
    assertRefused(responses.get(0), ErrorCode.NOT_OPEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unconfirmedLeaderOnlyContinuesAnAttempt(boolean isCached) {
    TestReplica leader = shard.getLeader();
    if (isCached) {
      assertThat(shard.describeStream(STREAM).incarnation()).isEqualTo(incarnation);
    }
    shard.confirmationsStalled = true;

    List<Response> responses = submitRead(leader, FIRST, incarnation, 0);

    assertThat(readStaged(leader, FIRST, incarnation, 1)).isEqualTo(createPage("b"));
    assertThat(responses).isEmpty();
  }

  private void answerReadIndexRequests(TestReplica node) {
    while (!node.readIndexRequests.isEmpty()) {
      node.readIndexRequests.remove().run();
    }
    shard.runUntilIdle();
  }

  private void evictStream() {
    long budgetBytes = ReplicaSettings.DEFAULT.memoryBudgetBytes();
    shard.writeCheckpoints();
    shard.nodes.forEach(node -> node.context.cacheMemory.addBytes(budgetBytes));
    shard.runFor(2 * ShardContext.TICK_MS);
    shard.nodes.forEach(node -> node.context.cacheMemory.addBytes(-budgetBytes));
    assertThat(shard.nodes).allMatch(node -> node.replica.getCachedStreamCount() == 0);
  }

  private Response readStaged(
      TestReplica node, TestAttempt attempt, long readIncarnation, long sequence) {
    List<Response> responses = submitRead(node, attempt, readIncarnation, sequence);
    shard.runUntilIdle();
    // A miss in the store needs a second read index, for the loaded stream.
    answerReadIndexRequests(node);
    answerReadIndexRequests(node);
    assertThat(responses).hasSize(1);
    return responses.get(0);
  }

  private static List<Response> submitRead(
      TestReplica node, TestAttempt attempt, long readIncarnation, long sequence) {
    List<Response> responses = new ArrayList<>();
    node.currentFollower = !node.replica.isLeader();
    node.replica.submitToAnyReplica(
        new Query.ReadStaged(
            STREAM, readIncarnation, attempt.id().producer(), attempt.id().epoch(), sequence, 1024),
        RequestContext.IMMEDIATE,
        responses::add);
    return responses;
  }

  private static Response createPage(String... records) {
    return new Response.StagedRecords(RecordBatch.ofStrings(records));
  }

  private static void assertRefused(Response response, ErrorCode expectedCode) {
    assertThat(((Response.Refused) response).code()).isEqualTo(expectedCode);
  }
}
