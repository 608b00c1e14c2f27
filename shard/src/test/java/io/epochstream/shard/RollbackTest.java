package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stored records of an attempt with rollbacks. {@link RandomizedShardTest} has the faults. */
class RollbackTest {
  private static final String FIRST = StreamNames.pinGeneration("chat", "run-1");
  private static final String SECOND = StreamNames.pinGeneration("chat", "run-2");
  private static final String LARGE_RECORD = "x".repeat(100_000);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt attempt = new TestAttempt(FIRST, 1, 1);

  /** Commits a, b and c, with over 1 MiB of withdrawn records in chunks after a. */
  private void commitAroundARollback() {
    shard.execute(attempt.open(), attempt.append(0, "a"));
    for (int sequence = 1; sequence <= 20; sequence++) {
      shard.execute(attempt.append(sequence, LARGE_RECORD));
    }
    shard.execute(
        attempt.append(21, "b"),
        new Command.Rollback(attempt.id(), 22, SequenceRanges.of(1, 21)),
        attempt.append(23, "c"),
        attempt.prepare(24),
        attempt.commit());
    shard.writeCheckpoints();
  }

  @Test
  void appendAtAnEarlierRollbackIsRefused() throws Exception {
    shard.execute(
        attempt.open(),
        attempt.append(0, "a"),
        new Command.Rollback(attempt.id(), 1, SequenceRanges.of(0, 1)),
        attempt.append(2, "b"),
        new Command.Rollback(attempt.id(), 3, SequenceRanges.of(2, 3)));

    ErrorCode code = shard.getErrorCode(attempt.append(1, "misnumbered"));

    KnownIssues.expectFailure(
        "An append at an earlier rollback's sequence is dropped",
        "but was: null",
        () -> assertThat(code).isEqualTo(ErrorCode.INVALID_REQUEST));
  }

  @Test
  void seedCopiesOnlyTheRemainingRecords() {
    commitAroundARollback();
    SeedRange range = new SeedRange(FIRST, shard.describeStream(FIRST).incarnation(), 0, 3);

    shard.execute(
        new Command.Supersede(FIRST, SECOND),
        new Command.Seed(
            SECOND,
            FIRST,
            List.of(range),
            List.of(),
            TestAttempt.CONTENT_TYPE,
            "",
            TestShard.START_MS + 1));

    assertThat(shard.readStream(SECOND, 1024)).containsExactly("a", "b", "c");
  }

  @Test
  void trimReclaimsTheWithdrawnRecordsBelowItsOffset() {
    commitAroundARollback();
    int rowCount = shard.getLeader().dumpRows(Table.CHUNKS).size();

    shard.execute(new Command.Trim(FIRST, 0, 1));
    shard.writeCheckpoints();

    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).hasSize(rowCount - 20);
    assertThat(shard.readStream(FIRST, 1024)).containsExactly("b", "c");
  }

  @Test
  void commitWithoutRemainingRecordsLeavesNoChunk() {
    TestAttempt plain = new TestAttempt("plain", 1, 1);
    shard.execute(plain.open(), plain.append(0, LARGE_RECORD));
    shard.writeCheckpoints();
    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).isNotEmpty();

    shard.execute(
        new Command.Rollback(plain.id(), 1, SequenceRanges.of(0, 1)),
        plain.prepare(2),
        plain.commit());
    shard.writeCheckpoints();

    assertThat(shard.getLeader().dumpRows(Table.CHUNKS)).isEmpty();
  }
}
