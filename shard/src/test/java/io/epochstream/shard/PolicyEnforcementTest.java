package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An age policy among forks and clock steps, and on a name with more generations than one page has.
 */
class PolicyEnforcementTest {
  private static final long AGE_MS = 200_000_000;
  private static final List<RetentionPolicy> POLICIES =
      RetentionPolicy.parsePolicies(List.of("age=" + AGE_MS / 1000 + "s:prefix="));
  private static final String FIRST = StreamNames.pinGeneration("chat", "run-1");
  private static final String SECOND = StreamNames.pinGeneration("chat", "run-2");

  private static TestShard createShard(long seed) {
    TestShard shard =
        new TestShard(1, ReplicaSettings.DEFAULT.withRetentionPolicies(POLICIES), seed);
    shard.execute(new TestAttempt(FIRST, 1, 1).writeAll("record"));
    shard.execute(new Command.Close(FIRST, 0, "completed"));
    shard.writeCheckpoints();
    return shard;
  }

  static IntStream listStepCounts() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void generationThatASupersedeHasDescribedAwaitsItsSeed(int stepCount) {
    TestShard shard = createShard(stepCount);
    shard.advanceClocks(AGE_MS);
    for (int step = 0; step < stepCount; step++) {
      shard.runStep();
    }

    var superseded = (Response.Superseded) shard.call(new Command.Supersede(FIRST, SECOND));
    shard.runFor(7_200_000);

    assertThat(shard.listStreams("chat", 10)).hasSize(superseded.stream() == null ? 0 : 1);
  }

  @Test
  void rowOfAnUnseededSuccessorKeepsItsSourceForOneGracePeriod() {
    TestShard shard = createShard(1);
    shard.runFor(AGE_MS - 60_000);
    shard.execute(new Command.Supersede(FIRST, SECOND), new Command.Register(SECOND, "reference"));

    shard.runFor(7_200_000);
    assertThat(shard.listStreams("chat", 10)).containsExactly(FIRST);

    shard.runFor(ShardSettings.DEFAULT.tombstoneGraceMs());
    assertThat(shard.listStreams("chat", 10)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void ageIsElapsedTimeWhateverTheWallClocksShow(int seed) {
    Random random = new Random(seed);
    TestShard shard =
        new TestShard(1, ReplicaSettings.DEFAULT.withRetentionPolicies(POLICIES), seed);
    shard.execute(
        new Command.Create(
            "chat", TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false));
    List<Long> commitTimesMs = new ArrayList<>();
    long errorMs = 0;
    for (int round = 0; round < 80; round++) {
      // The clocks end far ahead, as after a restore, and stay so for over two ages.
      long nextErrorMs =
          round >= 40 ? 10 * AGE_MS : random.nextLong(-2 * AGE_MS, AGE_MS) >> random.nextInt(12);
      shard.stepWallClocks(nextErrorMs - errorMs);
      errorMs = nextErrorMs;
      shard.execute(
          new Command.PlainAppend(
              "chat", TestAttempt.CONTENT_TYPE, RecordBatch.ofStrings("x"), false, null, null));
      commitTimesMs.add(shard.nowMs - errorMs);
      shard.writeCheckpoints();
      if (round % 10 == 9) {
        shard.crashNode(shard.leaderIndex);
        shard.runUntilIdle();
      }
      shard.runFor(AGE_MS / 16);

      int firstOffset = (int) shard.describeStream("chat").firstOffset();
      if (firstOffset > 0) {
        assertThat(shard.nowMs - errorMs - commitTimesMs.get(firstOffset - 1))
            .isGreaterThanOrEqualTo(AGE_MS);
      }
    }

    int firstOffset = (int) shard.describeStream("chat").firstOffset();
    assertThat(shard.nowMs - errorMs - commitTimesMs.get(firstOffset))
        .isLessThan(AGE_MS + AGE_MS / 8);
  }

  @Test
  void previewPagesThroughTheGenerationsOfOneName() {
    TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    List<String> streams =
        IntStream.range(0, 5_000)
            .mapToObj(index -> StreamNames.pinGeneration("chat", "message-" + index))
            .toList();
    for (List<String> batch : Lists.partition(streams, 100)) {
      shard.execute(
          Lists.transform(
              batch,
              stream ->
                  new Command.Create(
                      stream, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, true)));
    }
    // The successor is on another page.
    shard.execute(
        new Command.Supersede(streams.get(0), FIRST), new TestAttempt(FIRST, 1, 1).open());
    shard.runFor(AGE_MS);

    List<String> deleted = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      var page = (Response.RetentionPage) shard.call(new Query.PreviewRetention(cursor, POLICIES));
      assertThat(page.actions().size()).isLessThanOrEqualTo(2_048);
      page.actions().forEach(action -> deleted.add(action.stream()));
      cursor = page.next();
    }

    assertThat(deleted).isEqualTo(streams.stream().skip(1).sorted().toList());
  }
}
