package io.epochstream.shard;

import static io.epochstream.shard.TestShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the retention, a TTL and the purge remove a stream that has a successor. */
class ForkRetentionTest {
  private static final long RETENTION_MS = 600_000;
  private static final long TTL_MS = 300_000;
  private static final long GRACE_MS = 86_400_000;
  private static final String NAME = "chat";
  private static final String FIRST = StreamNames.pinGeneration(NAME, "run-1");
  private static final String SECOND = StreamNames.pinGeneration(NAME, "run-2");
  private static final String THIRD = StreamNames.pinGeneration(NAME, "run-3");
  private static final Redirection REDIRECTION = new Redirection("workflow", "run/7/", 7);

  private final TestShard shard =
      new TestShard(
          2,
          ReplicaSettings.DEFAULT.withShardSettings(
              new ShardSettings(
                  Limits.DEFAULT, GRACE_MS, RETENTION_MS, 2_000, GRACE_MS, GRACE_MS, Expiry.UNSET)),
          1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionOfASupersededStreamEndsWithThatOfItsLastSuccessor(boolean isPlain) {
    String first = isPlain ? NAME : FIRST;
    writeRecord(first);
    forkStream(first, SECOND);
    forkStream(SECOND, THIRD);
    shard.execute(new Command.Delete(SECOND, 0));
    shard.runFor(3 * RETENTION_MS);
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    shard.runUntilIdle();

    shard.execute(new Command.Close(THIRD, 0, "completed"));
    shard.runFor(RETENTION_MS - 1_000);
    assertThat(shard.readStream(first, 1024)).containsExactly("record");
    shard.runFor(5_000);
    assertThat(listStreams()).isEmpty();
  }

  @Test
  void longChainStaysUntilItsLastGenerationEndsAndIsThenDeletedInBatches() {
    List<String> chain =
        IntStream.range(0, 200)
            .mapToObj(index -> StreamNames.pinGeneration(NAME, "run-" + index))
            .toList();
    writeRecord(chain.get(0));
    for (int index = 1; index < chain.size(); index++) {
      forkStream(chain.get(index - 1), chain.get(index));
    }
    shard.execute(new Command.Delete(chain.get(63), 0));
    shard.runFor(RETENTION_MS + 10_000);
    assertThat(listStreams()).hasSize(199);

    shard.execute(new Command.Close(chain.get(199), 0, "completed"));
    for (int second = 0; second < (RETENTION_MS + 30_000) / 1_000; second += 10) {
      shard.runFor(10_000);
    }

    assertThat(listStreams()).isEmpty();
  }

  @Test
  void supersededStreamAwaitsItsSeedForOneGracePeriod() {
    writeRecord(FIRST);
    shard.execute(new Command.Supersede(FIRST, SECOND));

    shard.runFor(3 * RETENTION_MS);
    assertThat(listStreams()).containsExactly(FIRST);
    shard.runFor(GRACE_MS + RETENTION_MS);
    assertThat(listStreams()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamThatHadEndedBeforeItsSupersedeAwaitsItsSeed(boolean hasTtl) {
    if (hasTtl) {
      createName(new Expiry(TTL_MS, Expiry.UNSET));
    }
    writeRecord(FIRST);
    shard.execute(new Command.Close(FIRST, 0, "completed"), new Command.Supersede(FIRST, SECOND));

    shard.runFor(3 * RETENTION_MS);

    assertThat(listStreams()).containsExactly(FIRST);
  }

  @Test
  void ttlOfASupersededStreamEndsWithThatOfItsSuccessor() {
    createName(new Expiry(TTL_MS, Expiry.UNSET));
    writeRecord(FIRST);
    forkStream(FIRST, SECOND);

    for (int renewalCount = 0; renewalCount < 6; renewalCount++) {
      shard.runFor(TTL_MS / 2);
      shard.execute(new Command.RenewTtl(SECOND, Command.RenewTtl.NO_READER, 0));
    }
    assertThat(listStreams()).containsExactly(FIRST, SECOND);
    shard.runFor(2 * TTL_MS);
    shard.runFor(TTL_MS);
    assertThat(listStreams()).isEmpty();
  }

  @Test
  void sideGenerationsStayAndExpireWithTheLastFork() {
    String placeholder = StreamNames.getSideGeneration(FIRST);
    String side = StreamNames.getSideGeneration(SECOND);
    createName(new Expiry(TTL_MS, Expiry.UNSET));
    writeRecord(FIRST);
    shard.execute(new Command.Supersede(placeholder, SECOND));
    forkStream(FIRST, SECOND);
    writeRecord(side);
    assertThat(shard.describeStream(placeholder).expiry().ttlMs()).isEqualTo(TTL_MS);

    for (int renewalCount = 0; renewalCount < 6; renewalCount++) {
      shard.runFor(TTL_MS / 2);
      shard.execute(new Command.RenewTtl(SECOND, Command.RenewTtl.NO_READER, 0));
    }
    assertThat(listStreams()).contains(side);

    shard.runFor(2 * TTL_MS);
    shard.runFor(TTL_MS);
    assertThat(listStreams()).isEmpty();
  }

  @Test
  void forkOfAnExpiredGenerationInheritsTheTtlOfItsName() {
    createName(new Expiry(TTL_MS, Expiry.UNSET));
    writeRecord(FIRST);
    shard.runFor(2 * TTL_MS);
    assertThat(listStreams()).isEmpty();

    forkStream(FIRST, SECOND);

    assertThat(shard.describeStream(SECOND).expiry().ttlMs()).isEqualTo(TTL_MS);
  }

  @Test
  void fixedExpiryIsNotPostponed() {
    createName(new Expiry(Expiry.UNSET, START_MS + 2 * RETENTION_MS));
    writeRecord(FIRST);
    shard.execute(new Command.Supersede(FIRST, SECOND));

    shard.runFor(3 * RETENTION_MS);
    shard.runFor(RETENTION_MS);
    assertThat(listStreams()).isEmpty();
  }

  @Test
  void deletedRedirectIsPurgedAfterItsTarget() {
    writeRecord(FIRST);
    shard.execute(new Command.Redirect(SECOND, FIRST, REDIRECTION), new Command.Delete(SECOND, 0));

    shard.runFor(2 * GRACE_MS);
    assertThat(describeAbsence(SECOND).next()).isEqualTo(FIRST);
    assertThat(describeAbsence(SECOND).redirection()).isEqualTo(REDIRECTION);

    shard.execute(new Command.Delete(FIRST, 0));
    for (int periodCount = 0; periodCount < 3; periodCount++) {
      shard.runFor(2 * GRACE_MS);
    }
    assertThat(describeAbsence(SECOND)).isEqualTo(new Response.Absent(0));
  }

  @Test
  void deletedRedirectToAnotherNameIsNotPurged() {
    shard.execute(new Command.Redirect(FIRST, "parent", REDIRECTION), new Command.Delete(FIRST, 0));

    shard.runFor(2 * GRACE_MS);

    assertThat(describeAbsence(FIRST).next()).isEqualTo("parent");
  }

  private void createName(Expiry expiry) {
    shard.execute(
        new Command.Create(NAME, TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false));
  }

  private void writeRecord(String stream) {
    shard.execute(new TestAttempt(stream, 1, 1).writeAll("record"));
  }

  private void forkStream(String stream, String next) {
    shard.execute(new Command.Supersede(stream, next));
    shard.execute(
        new Command.Seed(
            next, stream, List.of(), List.of(), TestAttempt.CONTENT_TYPE, "", START_MS));
  }

  private List<String> listStreams() {
    return shard.listStreams(NAME, 10);
  }

  private Response.Absent describeAbsence(String stream) {
    return (Response.Absent)
        shard.call(new Query.DescribeAwaited(stream, Query.DescribeAwaited.ANY));
  }
}
