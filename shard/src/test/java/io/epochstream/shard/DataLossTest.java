package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests what a shard answers once a lost history may have continued from its state. */
class DataLossTest {
  private static final String STREAM = "chat";
  private static final int PAGE_BYTES = 1 << 20;

  private final TestShard shard = new TestShard(3, ReplicaSettings.DEFAULT, 1);

  @Test
  void openStreamKeepsItsRecordsAndEndsWithDataLost() {
    shard.execute(new TestAttempt(STREAM, 1, 1).writeAll("a", "b"));
    TestAttempt unprepared = new TestAttempt(STREAM, 2, 1);
    shard.execute(unprepared.open(), unprepared.append(0, "c"));
    long incarnation = shard.describeStream(STREAM).incarnation();

    declareRestore(shard, 7);

    assertThat(shard.call(unprepared.prepare(1))).isInstanceOf(Response.Refused.class);
    assertThat(shard.call(new TestAttempt(STREAM, 3, 1).open()))
        .isInstanceOf(Response.Refused.class);
    assertThat(shard.describeStream(STREAM).endReason()).isEqualTo("data-lost");
    assertThat(shard.readStream(STREAM, PAGE_BYTES)).containsExactly("a", "b");
    assertThat(shard.listAttempts(0, 10)).isEmpty();
    assertThat(shard.getErrorCode(new Query.Read(STREAM, incarnation, 2, PAGE_BYTES))).isNull();
    assertThat(shard.getErrorCode(new Query.Read(STREAM, incarnation, 3, PAGE_BYTES)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
  }

  @Test
  void preparedAttemptCommitsUnderAnotherIncarnationAndDoesNotCompleteTheStream() {
    shard.execute(new TestAttempt(STREAM, 1, 1).writeAll("a"));
    TestAttempt prepared = new TestAttempt(STREAM, 2, 1);
    shard.execute(
        prepared.open(), prepared.append(0, "b"), new Command.Prepare(prepared.id(), 1, true));
    long incarnation = shard.describeStream(STREAM).incarnation();

    declareRestore(shard, 7);
    assertThat(shard.describeStream(STREAM).hasEnded()).isFalse();
    restartAllNodes(7);

    assertThat(shard.listAttempts(0, 10)).containsExactly(prepared.id());
    shard.execute(prepared.commit());
    restartAllNodes(7);
    assertThat(shard.readStream(STREAM, PAGE_BYTES)).containsExactly("a", "b");
    assertThat(shard.describeStream(STREAM).endReason()).isEqualTo("data-lost");
    assertThat(shard.getErrorCode(new Query.Read(STREAM, incarnation, 2, PAGE_BYTES)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);

    shard.execute(new Command.Delete(STREAM, shard.describeStream(STREAM).incarnation()));
    shard.writeCheckpoints();
    shard.runFor(5_000);
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).isEmpty();
  }

  @Test
  void endedAndReservedStreamsAreUnchanged() {
    String reservedName = ReservedNames.PREFIX + "checkpoint";
    shard.execute(createStream(STREAM), new Command.Close(STREAM, 0, "completed"));
    shard.execute(createStream(reservedName));

    declareRestore(shard, 7);

    assertThat(shard.describeStream(STREAM).endReason()).isEqualTo("completed");
    assertThat(shard.describeStream(reservedName).closed()).isFalse();
  }

  @Test
  void twoRestoresOfOneStateIssueNoIncarnationOfEachOtherOrOfTheLostHistory() {
    List<Long> incarnations = new ArrayList<>();
    for (int restoreId = 0; restoreId < 3; restoreId++) {
      TestShard copy = new TestShard(1, ReplicaSettings.DEFAULT, restoreId);
      declareRestore(copy, restoreId);
      for (long incarnation : incarnations) {
        assertThat(copy.getErrorCode(new Query.Read(STREAM, incarnation, 0, PAGE_BYTES)))
            .isEqualTo(ErrorCode.STREAM_REPLACED);
      }
      copy.execute(createStream(STREAM));
      incarnations.add(copy.describeStream(STREAM).incarnation());
    }
    assertThat(incarnations).doesNotHaveDuplicates();
  }

  @Test
  void laterLeadersDoNotRepeatTheRestoreButLogTheNextOne() {
    declareRestore(shard, 7);
    shard.execute(createStream(STREAM));

    restartAllNodes(7);
    assertThat(shard.describeStream(STREAM).closed()).isFalse();

    declareRestore(shard, 8);
    assertThat(shard.describeStream(STREAM).endReason()).isEqualTo("data-lost");
  }

  @Test
  void readerThatSawALostDeleteDoesNotGetTheDeletedRecords() {
    shard.execute(createStream(STREAM));
    long incarnation = shard.describeStream(STREAM).incarnation();

    declareRestore(shard, 7);

    assertThat(shard.getErrorCode(new Query.DescribeAwaited(STREAM, incarnation)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
  }

  @Test
  void followerAnswersNeitherBeforeTheRestoreNorBeforeTheStreamIsClosed() {
    shard.execute(createStream(STREAM));
    TestReplica follower = shard.nodes.get(1);
    follower.currentFollower = true;
    follower.context.setRestoreId(7);
    assertThat(describeOnFollower(follower)).isInstanceOf(Response.NotLeader.class);

    declareRestore(shard, 7);
    assertThat(describeOnFollower(follower)).isInstanceOf(Response.NotLeader.class);

    StreamInfo info = shard.describeStream(STREAM);
    assertThat(describeOnFollower(follower)).isEqualTo(new Response.Described(info));
  }

  @Test
  void restoreLoadsNoStreamAndTheSweepClosesAllAcrossLeaders() {
    shard.execute(IntStream.range(0, 3_000).mapToObj(i -> createStream("s" + i)).toList());
    restartAllNodes(0);

    declareRestore(shard, 7);
    assertThat(shard.getLeader().replica.getCachedStreamCount()).isZero();

    shard.runFor(400);
    assertThat(listOpenStreams()).isNotEmpty();
    shard.electLeader(1);
    shard.runFor(2_000);
    assertThat(listOpenStreams()).isEmpty();
    shard.writeCheckpoints();
    assertThat(shard.nodes.get(2).dumpRows(Table.STATE))
        .isEqualTo(shard.getLeader().dumpRows(Table.STATE));

    int entryCount = shard.log.size();
    shard.electLeader(2);
    shard.runFor(2_000);
    assertThat(shard.log.size() - entryCount)
        .as("the election's entry and a wall clock reading")
        .isLessThanOrEqualTo(2);
  }

  @Test
  void chainThatHadWrittenNothingBeforeARestoreStartsUnmarked() throws Exception {
    long chainStartedAtMs = shard.nowMs - 1;
    declareRestore(shard, 7);

    Response response =
        shard.call(
            new Command.Open(
                new TestAttempt(STREAM, 1, 1).id(),
                shard.nowMs,
                List.of(),
                0,
                TestAttempt.CONTENT_TYPE,
                "",
                SeedPolicy.NONE,
                chainStartedAtMs));

    KnownIssues.expectFailure(
        "A stream can end with data-lost although it lacks nothing",
        "SUPERSEDED",
        () -> assertThat(response).isNotInstanceOf(Response.Refused.class));
  }

  /** A later loss would otherwise treat every write since that time as unproven. */
  @Test
  void sweepEndsIfASplitHasNarrowedTheRangeBelowItsPosition() {
    ShardRoute route = new ShardRoute(1, 0, StreamHash.END / 2, List.of());
    MemoryKeyValueStore store = new MemoryKeyValueStore();
    TestShard parent = new TestShard(List.of(store), route, ReplicaSettings.DEFAULT, 1);
    parent.runFor(100);
    parent.writeCheckpoints();
    ShardRow row = ShardRow.read(store, route);
    row.state().recordUnprovenEntries(0);
    row.state().recordDataLoss(new Random(1), 1);
    row.state().setDataLoss(row.state().getDataLoss().withSweptHash(route.endHash() + 1));
    row.writeTo(store);

    TestShard narrowed = new TestShard(List.of(store), route, ReplicaSettings.DEFAULT, 2);
    narrowed.runFor(2_000);
    narrowed.writeCheckpoints();

    assertThat(ShardRow.read(store, route).state().getDataLoss())
        .isEqualTo(row.state().getDataLoss().withSweptHash(StreamHash.END));
  }

  private static Command createStream(String name) {
    return new Command.Create(name, "text/plain", Expiry.NEVER, RecordBatch.ofStrings("a"), false);
  }

  private static void declareRestore(TestShard restored, long restoreId) {
    restored.nodes.forEach(node -> node.context.setRestoreId(restoreId));
    restored.electLeader(restored.leaderIndex);
    restored.runUntilIdle();
  }

  private void restartAllNodes(long restoreId) {
    shard.writeCheckpoints();
    for (int i = 0; i < shard.nodes.size(); i++) {
      shard.crashNode(i);
    }
    declareRestore(shard, restoreId);
  }

  private Response describeOnFollower(TestReplica follower) {
    List<Response> responses = new ArrayList<>();
    follower.replica.submitToAnyReplica(
        new Query.Describe(STREAM), RequestContext.IMMEDIATE, responses::add);
    while (!follower.readIndexRequests.isEmpty()) {
      follower.readIndexRequests.remove().run();
    }
    shard.runUntilIdle();
    return responses.get(0);
  }

  private List<StreamInfo> listOpenStreams() {
    List<StreamInfo> streams = new ArrayList<>();
    for (ScanCursor cursor = new ScanCursor(0, ""); cursor != null; ) {
      var page =
          (Response.StreamPage) shard.call(new Query.ListStreams(cursor, "", false, 0, 1_000));
      streams.addAll(page.streams());
      cursor = page.next();
    }
    return streams;
  }
}
