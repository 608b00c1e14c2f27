package io.epochstream.core;

import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static io.epochstream.core.Commands.withProducer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosedStreamOutcomesTest {
  // Rows that release 0.2.0 writes after one commit of the owner, before and after a close.
  private static final String OPEN_ROW_VERSION_5 =
      "0501000000020000000000000180a0f1c2b13480a0f1c2b1340000000000000108776f726b666c6f77000000000000000100000000000000010000260000000000000001000000000000000100000000000000000eb439021d750837cd030100000000";
  private static final String CLOSED_ROW_VERSION_5 =
      "0501000000020000000000000180a0f1c2b13480a0f1c2b1340000000106636c6f73656480a0f1c2b134000108776f726b666c6f77010101b439021d750837cd0101000000";

  private static final AttemptId OWNER = createId(1, 1, 1);
  private static final AttemptId CHILD = withProducer(OWNER, "child");

  private final TestReplica replica = new TestReplica();

  @Test
  void closeRetainsLastEightOutcomesOfAllProducers() {
    List<AttemptId> attempts =
        IntStream.range(0, 10)
            .mapToObj(
                task ->
                    task % 4 == 3
                        ? withProducer(createId(1, task, 1), "child" + task)
                        : createId(1, task, 1))
            .toList();
    attempts.forEach(attempt -> replica.writeCommitted(attempt, "a"));
    replica.restart();
    replica.closeStream();
    replica.restart();

    assertRefused(replica.commitAttempt(attempts.get(1)), ErrorCode.ALREADY_RESOLVED);
    for (int offset = 2; offset < attempts.size(); offset++) {
      assertCommittedAt(attempts.get(offset), offset);
    }
  }

  @Test
  void closingCommitRetainsOutcomesOfOtherProducers() {
    replica.writeCommitted(OWNER, "a");
    replica.writeUnprepared(CHILD, "b");
    assertAccepted(replica.execute(new Command.Prepare(CHILD, 1, /* close= */ true)));
    replica.commitAttempt(CHILD);

    assertCommittedAt(OWNER, 0);
    assertCommittedAt(CHILD, 1);
  }

  @Test
  void closingPlainAppendRetainsOutcomes() {
    replica.writeCommitted(OWNER, "a");
    assertAccepted(
        replica.execute(
            new Command.PlainAppend(
                STREAM, "", RecordBatch.EMPTY, true, null, new PlainProducer("closer", 0, 0))));

    assertCommittedAt(OWNER, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {OPEN_ROW_VERSION_5, CLOSED_ROW_VERSION_5})
  void rowOfVersion5KeepsItsOutcomes(String hexRow) {
    replica.stream = RowCodec.decodeStream(STREAM, HexFormat.of().parseHex(hexRow));
    replica.closeStream();

    assertCommittedAt(OWNER, 0);
  }

  @Test
  void rowOfVersion5KeepsItsProducerRowsAfterAClose() {
    // The row count of other producers is 1 instead of 0.
    String hexRow = OPEN_ROW_VERSION_5.replace("00000108776f", "01000108776f");
    replica.stream = RowCodec.decodeStream(STREAM, HexFormat.of().parseHex(hexRow));
    replica.closeStream();

    StreamState reloaded = RowCodec.decodeStream(STREAM, RowCodec.encodeStream(replica.stream));

    assertThat(reloaded.hasEnded()).isTrue();
    assertThat(reloaded.findMissingProducer(new Command.Commit(CHILD))).isEqualTo("child");
  }

  @Test
  void closingCommitRetainsOutcomesThatItsProducerHadInVersion5() {
    AttemptId closer = withProducer(createId(1, 2, 1), "child");
    replica.writeCommitted(OWNER, "a");
    replica.writeCommitted(CHILD, "b");
    // An open stream's row of version 5 has no outcomes of other producers.
    replica.stream.header.finalOutcomes = ImmutableList.of();
    replica.writeUnprepared(closer, "c");
    assertAccepted(replica.execute(new Command.Prepare(closer, 1, /* close= */ true)));
    replica.commitAttempt(closer);

    assertCommittedAt(OWNER, 0);
    assertCommittedAt(CHILD, 1);
    assertCommittedAt(closer, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderVersion5OutcomesOfProducerDoNotDisplaceCommitOfOwner(boolean areCommitted) {
    for (int task = 1; task <= 7; task++) {
      AttemptId attempt = withProducer(createId(1, task, 1), "child");
      if (areCommitted) {
        replica.writeCommitted(attempt, "a");
      } else {
        replica.writeUnprepared(attempt, "a");
        assertAccepted(replica.abortAttempt(attempt));
      }
    }
    replica.writeCommitted(OWNER, "b");
    // An open stream's row of version 5 has no outcomes of other producers.
    replica.stream.header.finalOutcomes = ImmutableList.of();
    AttemptId latest = withProducer(createId(1, 8, 1), "child");
    replica.writeCommitted(latest, "c");
    replica.closeStream();

    long ownerOffset = areCommitted ? 7 : 0;
    assertCommittedAt(OWNER, ownerOffset);
    assertCommittedAt(latest, ownerOffset + 1);
  }

  private void assertCommittedAt(AttemptId attempt, long offset) {
    assertThat(replica.commitAttempt(attempt)).isEqualTo(new Response.Committed(offset, 1));
    assertRefused(replica.abortAttempt(attempt), ErrorCode.OUTCOME_CONFLICT);
  }
}
