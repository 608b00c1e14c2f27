package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FollowerReadsTest {
  private static final String STREAM = "chat";
  private static final Response NOT_LEADER = new Response.NotLeader(false);

  private final TestShard shard = new TestShard(3, ReplicaSettings.DEFAULT, 1);
  private final TestReplica follower = shard.nodes.get(1);

  @BeforeEach
  void commitFirstRecord() {
    follower.currentFollower = true;
    commitRecord(1);
  }

  @Test
  void queryWaitsForTheReadIndexAndForItsEntries() {
    follower.receivesEntries = false;
    commitRecord(2);
    List<Response> responses = submitToFollower(new Query.Describe(STREAM));
    assertThat(responses).isEmpty();

    shard.deliverEntries(follower);
    answerReadIndexRequests();

    assertThat(((Response.Described) responses.get(0)).stream().nextOffset()).isEqualTo(2);
  }

  @Test
  void liveReadOfAppliedRecordsNeedsNoReadIndex() {
    long incarnation = shard.describeStream(STREAM).incarnation();

    assertThat(submitToFollower(new Query.Read(STREAM, incarnation, 0, 100, true)))
        .singleElement()
        .isInstanceOf(Response.Records.class);
    assertThat(submitToFollower(new Query.Read(STREAM, incarnation, 1, 100, true)))
        .as("a claim to be at the tail")
        .isEmpty();
  }

  @Test
  void readOfAStreamWithATtlIsLeftToTheLeader() {
    shard.execute(
        new Command.Create(
            "expiring",
            "text/plain",
            new Expiry(10_000, Expiry.UNSET),
            RecordBatch.ofStrings("a"),
            false));
    List<Response> responses = submitToFollower(new Query.Read("expiring", 0, 0, 100));
    answerReadIndexRequests();

    assertThat(responses).containsExactly(NOT_LEADER);
  }

  @Test
  void queryWithoutAReadIndexIsSentToTheLeader() {
    List<Response> responses = submitToFollower(new Query.Describe(STREAM));
    shard.runFor(500);
    answerReadIndexRequests();

    assertThat(responses).containsExactly(NOT_LEADER);
  }

  @Test
  void followerWithoutALeaderRefusesAtOnce() {
    follower.currentFollower = false;

    assertThat(submitToFollower(new Query.Describe(STREAM))).containsExactly(NOT_LEADER);
    assertThat(new RecordingSubscriber(follower, STREAM, false).ended).isTrue();
  }

  @Test
  void streamWithADueDeadlineIsLeftToTheLeader() {
    shard.execute(new TestAttempt(STREAM, 2, 1).open(TestShard.START_MS, 1000));
    shard.commitsStalled = true;
    shard.runFor(2000);
    List<Response> responses = submitToFollower(new Query.Describe(STREAM));
    answerReadIndexRequests();

    assertThat(responses).containsExactly(NOT_LEADER);
  }

  @Test
  void subscriptionContinuesThroughChangesOfLeader() {
    RecordingSubscriber subscriber = new RecordingSubscriber(follower, STREAM, false);
    answerReadIndexRequests();
    commitRecord(2);
    follower.currentFollower = false;
    shard.runFor(500);
    shard.electLeader(1);
    commitRecord(3);
    shard.electLeader(2);
    commitRecord(4);

    assertThat(subscriber.ended).isFalse();
    assertThat(subscriber.changes.get(0)).isInstanceOf(StreamChange.Snapshot.class);
    assertThat(subscriber.changes.subList(1, subscriber.changes.size()))
        .map(change -> ((StreamChange.Committed) change).offset())
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void subscriptionEndsAfterASecondWithoutALeader() {
    RecordingSubscriber subscriber = new RecordingSubscriber(follower, STREAM, false);
    answerReadIndexRequests();
    follower.currentFollower = false;
    shard.runFor(1000);

    assertThat(subscriber.ended).isTrue();
  }

  @Test
  void leaderListsTheStreamsThatAreTailedOnAFollower() {
    new RecordingSubscriber(follower, STREAM, false);
    new RecordingSubscriber(follower, "absent", false);
    answerReadIndexRequests();
    shard.runFor(2000);
    shard.getLeader().replica.onFollowerReport(2, follower.reports.remove());

    assertThat(listTailedStreams(Query.ListTailed.Kind.OPEN_STREAMS)).containsExactly(STREAM);
    assertThat(listTailedStreams(Query.ListTailed.Kind.ABSENT_STREAMS)).containsExactly("absent");

    shard.runFor(7000);
    assertThat(listTailedStreams(Query.ListTailed.Kind.OPEN_STREAMS))
        .as("without a new report")
        .isEmpty();
  }

  private List<String> listTailedStreams(Query.ListTailed.Kind kind) {
    var page =
        (Response.StreamPage) shard.call(new Query.ListTailed(new ScanCursor(0, ""), kind, 0, 10));
    return page.streams().stream().map(StreamInfo::name).toList();
  }

  private void commitRecord(long task) {
    shard.execute(new TestAttempt(STREAM, task, 1).writeAll("record " + task));
  }

  private List<Response> submitToFollower(Query.StreamQuery query) {
    List<Response> responses = new ArrayList<>();
    follower.replica.submitToAnyReplica(query, RequestContext.IMMEDIATE, responses::add);
    shard.runUntilIdle();
    return responses;
  }

  private void answerReadIndexRequests() {
    while (!follower.readIndexRequests.isEmpty()) {
      follower.readIndexRequests.remove().run();
    }
    shard.runUntilIdle();
  }
}
