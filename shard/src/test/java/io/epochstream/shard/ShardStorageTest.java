package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters.Counter;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardStorageTest {
  private static final int BUDGET_BYTES = 8 << 20;

  private final TestShard shard =
      new TestShard(2, ReplicaSettings.DEFAULT.withMemoryBudgetBytes(BUDGET_BYTES), 1);
  private final TestAttempt attempt = new TestAttempt("chat", 1, 1);

  @Test
  void appendsAreWrittenAsOneRowAndReadableBeforeThat() {
    shard.execute(attempt.open());
    String[] records = createRecords(200, 20);
    for (int sequence = 0; sequence < records.length; sequence++) {
      shard.execute(attempt.append(sequence, records[sequence]));
    }
    shard.execute(attempt.prepare(records.length), attempt.commit());
    assertThat(shard.getLeader().getCount(Counter.ROW_WRITES)).isZero();
    assertThat(shard.readStream("chat", 100)).containsExactly(records);

    shard.runFor(60_000);
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).hasSize(1);
    assertThat(shard.getLeader().getCount(Counter.ROW_WRITES))
        .as("shard, stream, commit and feed")
        .isEqualTo(4);
    assertThat(shard.readStream("chat", 100)).containsExactly(records);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sharedPrefixesReachNeitherLogNorStoreIfRecordsArePacked(boolean packsRecords) {
    TestShard target = new TestShard(2, ReplicaSettings.DEFAULT.withRecordPacking(packsRecords), 1);
    String[] records = new String[100];
    Arrays.setAll(records, index -> "p".repeat(50) + (char) ('a' + index % 2) + "s".repeat(49));
    target.execute(attempt.open(), attempt.append(0, Arrays.copyOf(records, 50)));
    target.writeCheckpoints();
    target.execute(attempt.append(50, Arrays.copyOfRange(records, 50, 100)));
    target.execute(attempt.prepare(100), attempt.commit());
    assertThat(target.readStream("chat", 700)).containsExactly(records);

    target.writeCheckpoints();
    target.electLeader(1);
    assertThat(target.readStream("chat", 700)).containsExactly(records);
    int minBytes = packsRecords ? 5_000 : 10_000;
    assertThat(target.log.stream().mapToInt(entry -> entry.length).sum())
        .isBetween(minBytes, minBytes + 700);
    assertThat(getChunkBytes(target)).isBetween(minBytes, minBytes + 700);
  }

  @Test
  void writtenBatchServesAsCheckpointOnlyWhileAnotherWriteWillFollow() {
    TestShard target =
        new TestShard(1, ReplicaSettings.DEFAULT.withWriteThresholds(10_000, 5_000), 1);
    TestReplica node = target.getLeader();
    target.execute(attempt.open(), attempt.append(0, "x".repeat(10_000)));
    target.runUntilIdle();
    int filledIndex = target.log.size();
    assertThat(node.replica.getRecentlyWrittenIndex()).as("without a later change").isZero();

    target.execute(attempt.append(1, "small"));
    assertThat(node.replica.getRecentlyWrittenIndex())
        .isEqualTo(filledIndex)
        .isEqualTo(ShardRow.recover(node.store, TestShard.FULL_ROUTE).appliedIndex());

    target.runFor(6_000);
    int smallBatchIndex = target.log.size();
    target.execute(attempt.append(2, "small"));
    assertThat(node.replica.getRecentlyWrittenIndex()).isEqualTo(smallBatchIndex);
  }

  @Test
  void continuouslyChangingBatchIsWrittenAfterTwentySeconds() {
    shard.execute(attempt.open());
    for (int sequence = 0; sequence < 19; sequence++) {
      shard.execute(attempt.append(sequence, "record"));
      shard.runFor(1_000);
    }
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).isEmpty();

    shard.runFor(2_000);
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).hasSize(1);
  }

  @Test
  void changingBatchIsWrittenAfterTenSecondsAboveAnEighthOfTheBudget() {
    shard.execute(attempt.open(), attempt.append(0, "x".repeat(BUDGET_BYTES / 8)));
    for (int sequence = 1; sequence <= 9; sequence++) {
      shard.execute(attempt.append(sequence, "record"));
      shard.runFor(1_000);
    }
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).isEmpty();

    shard.runFor(2_000);
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).isNotEmpty();
  }

  @Test
  void readOfBufferedRecordsOutlastsTheirWriteBatch() {
    shard.execute(attempt.writeAll("first"));
    shard.getLeader().loop.readsStalled = true;
    List<Response> responses = shard.submit(new Query.Read("chat", 0, 0, 100));
    shard.runUntilIdle();

    shard.writeCheckpoints();
    shard.execute(new TestAttempt("chat", 2, 1).writeAll("other"));
    shard.getLeader().loop.readsStalled = false;
    shard.runUntilIdle();

    assertThat(((Response.Records) responses.get(0)).ranges().get(0).records())
        .isEqualTo(RecordBatch.ofStrings("first"));
  }

  @Test
  void withdrawnChunksAreReclaimedEvenIfTheNodeCrashesFirst() {
    shard.execute(attempt.open(), attempt.append(0, createRecords(100, 10_000)));
    shard.writeCheckpoints();
    shard.execute(attempt.append(100, "unwritten"), attempt.abort());
    TestReplica node = shard.getLeader();
    node.replica.writeCheckpoint(
        index -> {
          node.store.flush();
          node.loop.writesStalled = true;
        });
    shard.runUntilIdle();
    assertThat(getChunkBytes(shard)).isGreaterThan(1_000_000);

    shard.crashNode(0);
    shard.runUntilIdle();
    assertThat(getChunkBytes(shard)).isZero();
  }

  @Test
  void trimReclaimsWholeCommitsAndTheChunksOfAPartialOne() {
    for (int task = 1; task <= 500; task++) {
      shard.execute(new TestAttempt("chat", task, 1).writeAll(createRecords(1, 1_000)));
    }
    String[] records = createRecords(100, 10_000);
    shard.execute(new TestAttempt("chat", 501, 1).writeAll(records));
    shard.execute(new Command.Trim("chat", 0, 590));
    shard.writeCheckpoints();

    assertThat(getChunkBytes(shard)).isBetween(100_000, 180_000);
    assertThat(getRowKinds()).as("feed, shard and stream").isEqualTo("FFFFMS");
    assertThat(shard.readStream("chat", 25_000))
        .containsExactly(Arrays.copyOfRange(records, 90, 100));
  }

  @Test
  void trimIsReclaimedTogetherWithTheGarbageOfOtherStreams() {
    for (int task = 1; task <= 50; task++) {
      shard.execute(new TestAttempt("chat", task, 1).writeAll("record"));
      shard.execute(new TestAttempt("other" + task, 1, 1).writeAll("record"));
      shard.writeCheckpoints();
    }

    shard.execute(new Command.Trim("chat", 0, 50));
    for (int task = 1; task <= 50; task++) {
      shard.execute(new Command.Delete("other" + task, 0));
    }
    shard.writeCheckpoints();

    assertThat(getChunkBytes(shard)).isZero();
  }

  @Test
  void largeShardIsDiscardedInStepsBeforeTheFirstPageIsWritten() {
    for (int i = 0; i < 5_000; i++) {
      shard.execute(new TestAttempt("chat" + i, 1, 1).writeAll("record"));
    }
    shard.writeCheckpoints();
    TestReplica follower = shard.nodes.get(1);

    assertThat(shard.transferSnapshot(follower, 10)).isTrue();
    shard.runUntilIdle();
    assertThat(follower.dumpRows(Table.CHUNKS)).hasSize(5_000);

    follower.replica.delete(() -> {});
    shard.runUntilIdle();
    assertThat(follower.dumpRows(Table.CHUNKS)).isEmpty();
    assertThat(follower.dumpRows(Table.STATE)).isEmpty();
  }

  @Test
  void historyOfManySmallRowsIsReadInSeveralPages() {
    String[] records = createRecords(150, 1);
    for (int i = 0; i < records.length; i++) {
      shard.execute(new TestAttempt("chat", i + 1, 1).writeAll(records[i]));
      shard.writeCheckpoints();
    }

    Response page = shard.call(new Query.Read("chat", 0, 0, 1 << 20));
    assertThat(((Response.Records) page).ranges()).hasSize(64);
    assertThat(shard.readStream("chat", 1 << 20)).containsExactly(records);
  }

  @Test
  void childProducersLeaveMemoryAndKeepTheirFences() {
    for (int round = 0; round < 1_000; round++) {
      List<Command> commands = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        commands.addAll(new TestAttempt("chat", "child" + (round * 100 + i), 1, 1).writeAll("a"));
      }
      shard.execute(commands);
      for (TestReplica node : shard.nodes) {
        assertThat(node.context.getCacheBytes() + node.context.getPendingBytes())
            .isLessThan(BUDGET_BYTES / 2);
      }
    }
    assertThat(shard.describeStream("chat").nextOffset()).isEqualTo(100_000);

    long loadCount = shard.getLeader().getCount(Counter.ROW_LOADS);
    for (int child = 0; child < 90_000; child += 1_000) {
      assertThat(shard.getErrorCode(new TestAttempt("chat", "child" + child, 1, 2).open()))
          .isEqualTo(ErrorCode.FENCED);
    }
    assertThat(shard.getLeader().getCount(Counter.ROW_LOADS) - loadCount).isEqualTo(90);

    shard.execute(new Command.Delete("chat", 0));
    shard.writeCheckpoints();
    assertThat(getChunkBytes(shard)).isZero();
    assertThat(getRowKinds()).as("deadline, feed, shard and tombstone").matches("DF+MS");
  }

  private String getRowKinds() {
    return shard.getLeader().dumpRows(Table.STATE).stream()
        .map(row -> row.substring(0, 1))
        .collect(Collectors.joining());
  }

  @Test
  void followerAppliesACommandWhoseProducerTheCaptureEvicts() {
    List<Command> commands = new ArrayList<>();
    for (int stream = 0; stream < 100; stream++) {
      for (int child = 0; child < 10; child++) {
        shard.execute(new TestAttempt("s" + stream, "child" + child, 1, 1).writeAll("a"));
      }
      commands.addAll(new TestAttempt("s" + stream, "child0", 2, 1).writeAll("b"));
    }
    TestReplica follower = shard.nodes.get(1);
    follower.receivesEntries = false;
    shard.execute(commands);

    // Seals the batch. Most of its streams are not yet captured when the commands are applied.
    follower.replica.writeCheckpoint(index -> {});
    shard.deliverEntries(follower);
    shard.writeCheckpoints();

    assertThat(follower.dumpRows(Table.STATE)).isEqualTo(shard.getLeader().dumpRows(Table.STATE));
  }

  @Test
  void cacheStaysWithinItsBudgetAndIdleSubscribedStreamsLeaveIt() {
    RecordingSubscriber subscriber = new RecordingSubscriber(shard, "s0", false);
    for (int i = 0; i < 20_000; i++) {
      shard.execute(new TestAttempt("s" + i, 1, 1).writeAll("a"));
      shard.advanceClocks(1);
      assertThat(shard.getLeader().context.getCacheBytes()).isLessThan(BUDGET_BYTES * 6L / 10);
    }
    assertThat(shard.listStreams("s1999", 4)).hasSize(11);
    shard.runFor(15_000);
    shard.runFor(60_000);
    shard.runFor(15_000);
    for (TestReplica node : shard.nodes) {
      assertThat(node.replica.getCachedStreamCount()).isZero();
      assertThat(node.context.getCacheBytes()).isZero();
    }

    shard.execute(new TestAttempt("s0", 2, 1).writeAll("b"));
    assertThat(subscriber.changes)
        .last()
        .isEqualTo(
            new StreamChange.Committed(
                AttemptId.DEFAULT_PRODUCER,
                new Epoch(1, 2, 1),
                1,
                1,
                RecordBatch.ofStrings("b"),
                shard.nowMs));
  }

  @Test
  void listingsMergeUnwrittenChangesWithStoredRows() {
    List<TestAttempt> attempts = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      attempts.add(new TestAttempt("s" + i / 2, "child" + i % 2, 1, 1));
    }
    attempts.subList(0, 30).forEach(stored -> shard.execute(stored.open()));
    shard.runFor(10_000);
    attempts.subList(0, 9).forEach(decided -> shard.execute(decided.abort()));
    attempts.subList(30, 40).forEach(unwritten -> shard.execute(unwritten.open()));
    shard.execute(new Command.Delete("s0", 0));

    List<AttemptId> ids = attempts.stream().map(TestAttempt::id).toList();
    assertThat(shard.listAttempts(0, 3)).containsExactlyInAnyOrderElementsOf(ids.subList(9, 40));
    assertThat(shard.listAttempts(5_000, 3))
        .containsExactlyInAnyOrderElementsOf(ids.subList(9, 30));
    assertThat(shard.listStreams("", 3)).hasSize(19).doesNotHaveDuplicates().doesNotContain("s0");
  }

  @Test
  void repeatedListingsFollowWritesDecisionsAndTheThreshold() {
    TestAttempt written = new TestAttempt("written", 1, 1);
    TestAttempt aborted = new TestAttempt("aborted", 1, 1);
    TestAttempt recent = new TestAttempt("recent", 1, 1);
    shard.execute(attempt.open(), written.open(), aborted.open());
    shard.runFor(3_000);
    assertThat(shard.listAttempts(4_000, 9)).isEmpty();

    shard.execute(written.append(0, "record"), aborted.abort(), recent.open());
    shard.runFor(1_000);
    assertThat(shard.listAttempts(4_000, 9)).containsExactly(attempt.id());
    assertThat(shard.listAttempts(1_000, 9))
        .containsExactlyInAnyOrder(attempt.id(), written.id(), recent.id());
  }

  @Test
  void listingIncludesAnIdleAttemptThatWasLoadedAfterAnEarlierListing() {
    shard.execute(attempt.open());
    shard.writeCheckpoints();
    shard.crashNode(1);
    shard.electLeader(1);
    shard.runFor(2_000);
    assertThat(shard.listAttempts(1_000, 9)).containsExactly(attempt.id());

    shard.describeStream("chat");
    assertThat(shard.listAttempts(1_000, 9)).containsExactly(attempt.id());
  }

  @Test
  void listingCursorsRevealNoStreamOutsideThePrefix() {
    TestShard target = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    List<String> names =
        IntStream.range(0, 40_000).mapToObj(i -> (i % 4000 == 0 ? "acme/" : "other/") + i).toList();
    for (List<String> batch : Lists.partition(names, 500)) {
      target.execute(
          Lists.transform(
              batch,
              name ->
                  new Command.Create(name, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false)));
    }
    target.writeCheckpoints();

    var page =
        (Response.StreamPage)
            target.call(new Query.ListStreams(ScanCursor.START, "acme/", true, 0, 1000));

    assertThat(page.next().position()).isEqualTo(".");
    assertThat(page.next().hash() % (1 << 16)).isZero();
    assertThat(target.listStreams("acme/", 1000))
        .containsExactlyInAnyOrderElementsOf(
            names.stream().filter(name -> name.startsWith("acme/")).toList());
  }

  @Test
  void smallAndLargeAppendsKeepTheirOrderBeforeAndAfterTheWrite() {
    List<String> expected = new ArrayList<>();
    int[][] recordBytesByTask = {
      {10, 20}, {30}, {10, 400_000, 10}, {50}, {70_000}, {40_000, 40_000}
    };
    for (int task = 0; task < recordBytesByTask.length; task++) {
      TestAttempt writer = new TestAttempt("chat", task + 1, 1);
      shard.execute(writer.open());
      int sequence = 0;
      for (int recordBytes : recordBytesByTask[task]) {
        String record = expected.size() + "x".repeat(recordBytes);
        expected.add(record);
        shard.execute(writer.append(sequence++, record));
      }
      shard.execute(List.of(writer.prepare(sequence), writer.commit()));
    }

    assertThat(shard.readStream("chat", 1)).isEqualTo(expected);
    assertThat(shard.readStream("chat", 1 << 20)).isEqualTo(expected);
    shard.writeCheckpoints();
    shard.electLeader(1);
    assertThat(shard.readStream("chat", 1 << 20)).isEqualTo(expected);
  }

  @Test
  void interruptedInstallationLeavesAnEmptyReplica() {
    String[] records = createRecords(250, 10_000);
    shard.execute(attempt.writeAll(records));
    shard.writeCheckpoints();
    assertThat(shard.transferSnapshot(shard.nodes.get(1), 2)).isFalse();
    shard.nodes.get(1).store.flush();
    shard.crashNode(1);
    assertThat(shard.nodes.get(1).replica.getAppliedIndex()).isZero();
    assertThat(shard.nodes.get(1).dumpRows(Table.CHUNKS)).isEmpty();

    assertThat(shard.transferSnapshot(shard.nodes.get(1), 10)).isTrue();
    shard.crashNode(1);
    assertThat(shard.nodes.get(1).replica.getAppliedIndex()).isEqualTo(shard.log.size());
    shard.electLeader(1);
    assertThat(shard.readStream("chat", 1 << 20)).containsExactly(records);
  }

  @Test
  void snapshotLeavesTheOtherShardOfAStoreAlone() {
    List<MemoryKeyValueStore> stores =
        List.of(new MemoryKeyValueStore(), new MemoryKeyValueStore());
    long middle = StreamHash.END / 2;
    TestShard lower =
        new TestShard(stores, new ShardRoute(0, 0, middle, List.of(1)), ReplicaSettings.DEFAULT, 1);
    TestShard upper =
        new TestShard(
            stores,
            new ShardRoute(1, middle, StreamHash.END, List.of(1)),
            ReplicaSettings.DEFAULT,
            2);
    for (int i = 0; i < 20; i++) {
      TestShard owner = StreamHash.hashName("s" + i) < middle ? lower : upper;
      owner.execute(new TestAttempt("s" + i, 1, 1).writeAll("a"));
      owner.execute(new TestAttempt("s" + i, 2, 1).open());
      owner.writeCheckpoints();
    }
    for (TestShard source : List.of(lower, upper)) {
      assertThat(source.transferSnapshot(source.nodes.get(1), 10)).isTrue();
      for (Table table : Table.values()) {
        assertThat(source.nodes.get(1).dumpRows(table))
            .isEqualTo(source.nodes.get(0).dumpRows(table));
      }
    }
    var page =
        (Response.StreamPage) lower.call(new Query.ListStreams(ScanCursor.START, "", true, 0, 100));
    assertThat(page.streams())
        .isNotEmpty()
        .allMatch(stream -> StreamHash.hashName(stream.name()) < middle);
    assertThat(page.next()).isEqualTo(new ScanCursor(middle, ""));
  }

  @Test
  void writeBatchExcludesEntriesAppliedWhileItIsCaptured() {
    List<TestAttempt> attempts = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      attempts.add(new TestAttempt("s" + i, 1, 1));
    }
    shard.execute(attempts.stream().map(TestAttempt::open).toList());
    long checkpointIndex = shard.log.size();
    shard.commitsStalled = true;
    attempts.forEach(opened -> shard.submit(opened.append(0, "a")));
    shard.runUntilIdle();

    TestReplica node = shard.getLeader();
    node.replica.writeCheckpoint(index -> node.store.flush());
    shard.commitProposal();
    shard.runUntilIdle();
    shard.crashNode(0);
    assertThat(ShardRow.recover(node.store, TestShard.FULL_ROUTE).appliedIndex())
        .isEqualTo(checkpointIndex);
    assertThat(getChunkBytes(shard)).isZero();
    assertThat(shard.call(attempts.get(999).readStaged(0)))
        .isEqualTo(new Response.StagedRecords(RecordBatch.ofStrings("a")));
  }

  @Test
  void producerRowOfADeletedIncarnationDoesNotFenceItsSuccessor() {
    TestAttempt child = new TestAttempt("chat", "child", 1, 1);
    shard.execute(child.writeAll("a"));
    shard.writeCheckpoints();
    shard.crashNode(0);
    shard.describeStream("chat");
    shard.getLeader().loop.readsStalled = true;
    shard.submit(child.open());
    shard.runUntilIdle();
    Runnable staleLoad = shard.getLeader().loop.runReadAndHoldCallback();

    shard.getLeader().loop.readsStalled = false;
    shard.electLeader(0);
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(10_000);
    for (int i = 0; i < 20; i++) {
      TestAttempt other = new TestAttempt("chat", "other" + i, 1, 1);
      shard.execute(other.open(shard.nowMs, 0), other.abort());
    }
    shard.writeCheckpoints();
    staleLoad.run();
    shard.execute(child.open(shard.nowMs, 0));
  }

  private static int getChunkBytes(TestShard shard) {
    return shard.getLeader().dumpRows(Table.CHUNKS).stream().mapToInt(String::length).sum();
  }

  private static String[] createRecords(int recordCount, int paddingBytes) {
    String[] records = new String[recordCount];
    Arrays.setAll(records, i -> i + "x".repeat(paddingBytes));
    return records;
  }
}
