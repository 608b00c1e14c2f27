package io.epochstream.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderTest {
  private final TestShard shard =
      new TestShard(2, ReplicaSettings.DEFAULT.withMemoryBudgetBytes(1 << 20), 1);
  private final TestAttempt first = new TestAttempt("chat", 1, 1);
  private final TestAttempt retry = new TestAttempt("chat", 1, 2);

  @Test
  void payloadFencedByAnUncommittedOpenReachesNoEntryOrRow() {
    shard.execute(first.open());
    shard.commitsStalled = true;
    shard.submit(retry.open());
    List<Response> zombieResponse = shard.submit(first.append(0, "ZOMBIE"));
    shard.submit(retry.append(0, "SURVIVOR"));
    shard.runUntilIdle();
    assertThat(zombieResponse).as("response before the fence commits").isEmpty();

    shard.commitsStalled = false;
    shard.runUntilIdle();
    shard.writeCheckpoints();
    assertThat(((Response.Refused) zombieResponse.get(0)).code()).isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getLeader().getCount(ShardCounters.Counter.FENCED_WRITES)).isEqualTo(1);
    assertThat(shard.log.stream().map(entry -> new String(entry, ISO_8859_1)).toList().toString())
        .contains("SURVIVOR")
        .doesNotContain("ZOMBIE");
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS).toString())
        .contains("SURVIVOR")
        .doesNotContain("ZOMBIE");
  }

  @Test
  void leadershipLossDropsSpeculativeStateAndWhatRestsOnIt() {
    shard.execute(first.open());
    shard.commitsStalled = true;
    List<Response> proposed = shard.submit(retry.open());
    List<Response> duplicate = shard.submit(retry.open());
    List<Response> fenced = shard.submit(first.append(0, "a"));
    shard.runUntilIdle();
    List<Response> unproposed = shard.submit(retry.append(0, "b"));

    shard.electLeader(0);
    shard.commitsStalled = false;
    assertThat(shard.call(first.append(0, "a"))).isEqualTo(new Response.Appended(1));
    assertThat(proposed).containsExactly(new Response.NotLeader(true));
    assertThat(List.of(duplicate, fenced, unproposed))
        .containsOnly(List.of(new Response.NotLeader(false)));
  }

  @Test
  void commandsOfADiscardedProposalAreSafeToResend() {
    shard.commitsStalled = true;
    List<Response> appended = shard.submit(first.open());
    shard.runUntilIdle();
    List<Response> discarded = shard.submit(first.append(0, "a"));
    shard.runUntilIdle();
    shard.getLeader().replica.onProposalsDiscarded(1);
    shard.electLeader(1);

    assertThat(appended).containsExactly(new Response.NotLeader(true));
    assertThat(discarded).containsExactly(new Response.NotLeader(false));
  }

  @Test
  void unconfirmedLeaderAnswersNoQueryDuplicateOrSubscription() {
    shard.execute(first.open());
    shard.confirmationsStalled = true;
    List<List<Response>> responses =
        List.of(
            shard.submit(new Query.Describe("absent")),
            shard.submit(new Query.ListAttempts(ScanCursor.START, true, true, 0, 10)),
            shard.submit(first.open()));
    RecordingSubscriber subscriber = new RecordingSubscriber(shard, "chat", false);
    shard.runFor(1_000);
    shard.electLeader(1);

    assertThat(responses).containsOnly(List.of(new Response.NotLeader(false)));
    assertThat(subscriber.changes).isEmpty();
    assertThat(subscriber.ended).isTrue();
  }

  @Test
  void newLeaderChecksCommandsOnlyAfterEarlierEntriesAreApplied() {
    shard.execute(first.open());
    shard.nodes.get(1).loop.readsStalled = true;
    shard.execute(new TestAttempt("cold", 1, 1).open());
    shard.execute(retry.open());
    shard.electLeader(1);
    List<Response> response = shard.submit(first.append(0, "a"));
    int entryCount = shard.log.size();
    assertThat(shard.getLeader().replica.getApplyBacklogBytes()).isPositive();

    shard.getLeader().loop.readsStalled = false;
    shard.runUntilIdle();
    assertThat(((Response.Refused) response.get(0)).code()).isEqualTo(ErrorCode.FENCED);
    assertThat(shard.log).hasSize(entryCount);
  }

  @Test
  void commandsShareAnEntryWhileOthersAreInFlight() {
    shard.execute(first.open());
    int entryCount = shard.log.size();
    shard.commitsStalled = true;
    for (int sequence = 0; sequence < 500; sequence++) {
      shard.submit(first.append(sequence, "token"));
      shard.runUntilIdle();
      assertThat(shard.getLeader().proposals).isNotEmpty();
    }
    shard.commitsStalled = false;
    shard.execute(first.prepare(500));

    // Eight appends fill the window of partial entries. All other commands share one entry.
    assertThat(shard.log.size() - entryCount).isEqualTo(9);
  }

  @Test
  void stalledStoreRefusesOpensThenAppendsButNotOutcomes() {
    TestAttempt prepared = new TestAttempt("prepared", 1, 1);
    shard.execute(first.open(), prepared.open(), prepared.prepare(0));
    shard.getLeader().loop.writesStalled = true;
    String record = "x".repeat(10_000);
    int sequence = 0;
    while (shard.getErrorCode(first.open()) != ErrorCode.OVERLOADED) {
      shard.execute(first.append(sequence++, record));
      assertThat(sequence).isLessThan(100);
    }
    int sequenceAtOpenRefusal = sequence;
    while (shard.getErrorCode(first.append(sequence, record)) != ErrorCode.OVERLOADED) {
      assertThat(++sequence).isLessThan(100);
    }
    assertThat(sequence).isGreaterThan(sequenceAtOpenRefusal);
    shard.execute(prepared.commit());

    shard.getLeader().loop.writesStalled = false;
    shard.runUntilIdle();
    shard.execute(first.open(), first.append(sequence, record));
  }

  @Test
  void tinyBudgetAdmitsABoundedWindowOfRequests() {
    TestShard small = new TestShard(2, ReplicaSettings.DEFAULT.withMemoryBudgetBytes(4 << 10), 1);
    small.execute(first.open());
    small.commitsStalled = true;
    int sequence = 0;
    while (small.submit(first.append(sequence, "x".repeat(300))).isEmpty() && sequence < 100) {
      sequence++;
    }

    assertThat(sequence).as("admitted requests of about 1 KiB").isBetween(32, 40);
  }

  @Test
  void nearlyFullDiskRefusesRecordsButTakesOutcomesAndDeletes() {
    shard.execute(first.open(), first.append(0, "a"));
    shard.getLeader().freeDiskBytes = 1_000;
    shard.runFor(1_000);

    assertThat(shard.getErrorCode(first.append(1, "b"))).isEqualTo(ErrorCode.STORAGE_FULL);
    assertThat(shard.getErrorCode(retry.open())).isEqualTo(ErrorCode.STORAGE_FULL);
    Command createLease =
        new Command.Create(
            ReservedNames.PREFIX + "lease", "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false);
    assertThat(shard.call(createLease)).isInstanceOf(Response.Written.class);
    shard.execute(first.prepare(1), first.commit(), new Command.Delete("chat", 0));

    shard.getLeader().freeDiskBytes = Long.MAX_VALUE;
    shard.runFor(1_000);
    shard.execute(new TestAttempt("other", 1, 1).writeAll("a"));
  }

  @Test
  void subscribersGetTheChangesOfTheirView() {
    shard.execute(first.open(), first.append(0, "old"));
    RecordingSubscriber committed = new RecordingSubscriber(shard, "chat", false);
    RecordingSubscriber provisional = new RecordingSubscriber(shard, "chat", true);
    RecordingSubscriber cancelled = new RecordingSubscriber(shard, "chat", true);
    StreamInfo info = shard.describeStream("chat");
    cancelled.subscription.cancel();
    shard.execute(retry.open(), retry.append(0, "new"));
    shard.writeCheckpoints();
    shard.execute(
        retry.prepare(1),
        retry.commit(),
        new Command.Close("chat", 0, "done"),
        new Command.Delete("chat", 0));

    String producer = AttemptId.DEFAULT_PRODUCER;
    RecordBatch records = RecordBatch.ofStrings("new");
    StreamChange ended = new StreamChange.Ended(1, "done");
    StreamChange deleted = new StreamChange.Snapshot(null, List.of());
    assertThat(cancelled.changes).hasSize(1);
    assertThat(committed.changes)
        .containsExactly(
            new StreamChange.Snapshot(info, List.of()),
            new StreamChange.Committed(
                producer, retry.id().epoch(), 0, 1, records, TestShard.START_MS),
            ended,
            deleted);
    assertThat(provisional.changes)
        .containsExactly(
            new StreamChange.Snapshot(
                info, List.of(new StreamChange.StagedAttempt(producer, first.id().epoch(), 1))),
            new StreamChange.Withdrawn(producer, first.id().epoch()),
            new StreamChange.Staged(producer, retry.id().epoch(), 0, records),
            new StreamChange.Committed(
                producer, retry.id().epoch(), 0, 1, null, TestShard.START_MS),
            ended,
            deleted);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "2, false"})
  void onlyAValidReadRestartsTheTtl(long offset, boolean expectsRenewal) {
    createExpiringStream();
    shard.runFor(7_000);
    shard.call(new Query.Read("chat", 0, offset, 100));
    shard.runFor(7_000);

    assertThat(shard.call(new Query.Describe("chat")) instanceof Response.Described)
        .isEqualTo(expectsRenewal);
  }

  @Test
  void snapshotHasTheIncarnationThatItsStreamReplaced() {
    createExpiringStream();
    long incarnation = shard.describeStream("chat").incarnation();
    shard.execute(new Command.Delete("chat", 0));
    RecordingSubscriber waiting = new RecordingSubscriber(shard, "chat", false);
    shard.runFor(100);
    createExpiringStream();
    RecordingSubscriber later = new RecordingSubscriber(shard, "chat", false);
    shard.runFor(100);

    assertThat(List.of(waiting.changes.get(1), later.changes.get(0)))
        .extracting(change -> ((StreamChange.Snapshot) change).replacedIncarnation())
        .containsOnly(incarnation);
  }

  private void createExpiringStream() {
    shard.execute(
        new Command.Create(
            "chat",
            "text/plain",
            new Expiry(10_000, Expiry.UNSET),
            RecordBatch.ofStrings("a"),
            false));
  }

  @Test
  void invalidReadsAreRefusedWithTheirCause() {
    shard.execute(first.writeAll("a", "b"));
    shard.execute(new Command.Trim("chat", 0, 1));

    assertThat(shard.getErrorCode(new Query.Read("absent", 0, 0, 100)))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
    assertThat(shard.getErrorCode(new Query.Read("chat", 0, 0, 100)))
        .isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(shard.getErrorCode(new Query.Read("chat", 99, 1, 100)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(shard.getErrorCode(new Query.Read("chat", 0, 3, 100)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(shard.getErrorCode(first.readStaged(0))).isEqualTo(ErrorCode.NOT_OPEN);
    for (String position : List.of("zz.", "abc.", "ab")) {
      assertThat(
              shard.getErrorCode(
                  new Query.ListStreams(new ScanCursor(0, position), "", true, 0, 1)))
          .isEqualTo(ErrorCode.INVALID_REQUEST);
    }
  }

  @Test
  void readOfUnwrittenRecordsNeedsNoReadThread() {
    shard.execute(first.writeAll("a"));
    TestAttempt second = new TestAttempt("chat", 2, 1);
    shard.execute(second.open(shard.nowMs, 0));
    shard.execute(second.append(0, "b"));
    shard.getLeader().loop.readsStalled = true;

    List<Response> committed = shard.submit(new Query.Read("chat", 0, 0, 1_000, /* live= */ true));
    List<Response> staged = shard.submit(second.readStaged(0));
    shard.runUntilIdle();

    assertThat(((Response.Records) committed.get(0)).ranges().get(0).records())
        .isEqualTo(RecordBatch.ofStrings("a"));
    assertThat(((Response.StagedRecords) staged.get(0)).records())
        .isEqualTo(RecordBatch.ofStrings("b"));
  }

  @Test
  void liveReadPrecedesQueuedReadsOfHistory() {
    shard.execute(first.writeAll("a"));
    shard.writeCheckpoints();
    shard.getLeader().loop.readsStalled = true;
    List<Boolean> answeredLiveFlags = new ArrayList<>();
    for (int i = 0; i <= 50; i++) {
      Query.Read read = new Query.Read("chat", 0, 0, 1_000, /* live= */ i == 50);
      shard.getLeader().replica.submit(read, response -> answeredLiveFlags.add(read.live()));
    }
    shard.runUntilIdle();
    shard.getLeader().loop.readsStalled = false;
    shard.runUntilIdle();

    assertThat(answeredLiveFlags).hasSize(51);
    assertThat(answeredLiveFlags.indexOf(true)).isBetween(0, 6);
  }

  @ParameterizedTest
  @CsvSource({"false, STREAM_NOT_FOUND", "true, STREAM_REPLACED"})
  void readOvertakenByADeleteAndACreateIsReplacedOnlyIfItNamesAnIncarnation(
      boolean namesIncarnation, ErrorCode expected) {
    shard.execute(first.writeAll("a"));
    shard.writeCheckpoints();
    long incarnation = namesIncarnation ? shard.describeStream("chat").incarnation() : 0;
    shard.getLeader().loop.readsStalled = true;
    List<Response> response = shard.submit(new Query.Read("chat", incarnation, 0, 1_000));
    shard.runUntilIdle();
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(10_000);
    shard.execute(new TestAttempt("chat", 2, 1).open(shard.nowMs, 0));
    shard.getLeader().loop.readsStalled = false;
    shard.runUntilIdle();

    assertThat(((Response.Refused) response.get(0)).code()).isEqualTo(expected);
  }

  @Test
  void readDoesNotWaitBehindQueuedListings() {
    shard.execute(first.writeAll("a"));
    shard.getLeader().loop.readsStalled = true;
    List<Boolean> answeredReadFlags = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      Query listing = new Query.ListStreams(new ScanCursor(0, ""), "", true, 0, 1);
      shard.getLeader().replica.submit(listing, response -> answeredReadFlags.add(false));
    }
    shard
        .getLeader()
        .replica
        .submit(
            new Query.Read("chat", 0, 0, 1_000, /* live= */ false),
            response -> answeredReadFlags.add(true));
    shard.runUntilIdle();
    shard.getLeader().loop.readsStalled = false;
    shard.runUntilIdle();

    assertThat(answeredReadFlags).hasSize(101);
    assertThat(answeredReadFlags.indexOf(true)).isBetween(0, 20);
  }

  @Test
  void readOvertakenByATrimIsRefusedInsteadOfSkippingRecords() {
    shard.execute(first.writeAll("a"));
    shard.writeCheckpoints();
    shard.execute(new TestAttempt("chat", 2, 1).writeAll("b"));
    shard.writeCheckpoints();
    shard.getLeader().loop.readsStalled = true;
    List<Response> response = shard.submit(new Query.Read("chat", 0, 0, 1_000));
    shard.runUntilIdle();
    shard.execute(new Command.Trim("chat", 0, 1));
    shard.writeCheckpoints();
    shard.getLeader().loop.readsStalled = false;
    shard.runUntilIdle();

    assertThat(((Response.Refused) response.get(0)).code()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
  }
}
