package io.epochstream.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 replays entries of version 6, as after an upgrade from 0.2.0, and then leads. */
class LegacyEntryTest {
  /**
   * The leader would refuse ISO-8859-1, so the replay changes the last byte of this text to 0xE9.
   */
  private static final String PLACEHOLDER_TEXT = "caf#";

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @BeforeEach
  void disconnectFollower() {
    shard.nodes.get(1).receivesEntries = false;
  }

  @Test
  void replayedLatin1TextBlocksNoAppend() {
    shard.execute(
        new Command.Create(
            "chat", "text/plain", Expiry.NEVER, encodeLatin1(PLACEHOLDER_TEXT), false));
    replayAsVersion6();

    shard.execute(createPlainAppend(" noir"), createPlainAppend(" sucré"), createPlainAppend("!"));
  }

  @Test
  void replayedLatin1AttemptsBlockNoAttempt() {
    TestAttempt committed = new TestAttempt("chat", 1, 1);
    TestAttempt undecided = new TestAttempt("other", 1, 1);
    for (TestAttempt attempt : List.of(committed, undecided)) {
      shard.execute(
          attempt.open(), new Command.Append(attempt.id(), 0, encodeLatin1(PLACEHOLDER_TEXT)));
    }
    shard.execute(committed.prepare(1), committed.commit());
    replayAsVersion6();

    shard.execute(undecided.append(1, " noir"));
    shard.execute(new TestAttempt("chat", 2, 1).writeAll(" noir"));
  }

  /** A row of 0.2.0 does not show that its records are empty, so any byte may follow them. */
  @Test
  void replayedStreamAcceptsAContinuationByte() {
    TestAttempt next = new TestAttempt("chat", 2, 1);
    shard.execute(new TestAttempt("chat", 1, 1).writeAll(""));
    replayAsVersion6();

    shard.execute(next.open(), new Command.Append(next.id(), 0, encodeLatin1("\u0080")));
  }

  /** A live stream's row of 0.2.0 has no deleted incarnation. */
  @Test
  void replayedCreateKeepsNoDeletedIncarnation() {
    Command create =
        new Command.Create("chat", "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false);
    shard.execute(create, new Command.Delete("chat", 0), create);
    replayAsVersion6();

    assertThat(shard.call(new Query.DescribeAwaited("chat", 0)))
        .isInstanceOf(Response.Described.class);
  }

  /** A row of 0.2.0 has no outcomes across producers, so only the row of "tool" has its commit. */
  @ParameterizedTest
  @ValueSource(strings = {"never", "beforeClose", "afterClose"})
  void replayedCommitOfAnotherProducerSurvivesAClose(String restartTime) {
    AttemptId id = new AttemptId("chat", "tool", new Epoch(0, 1, 1), "w");
    long startedAtMs = ((Command.Open) new TestAttempt("chat", 1, 1).open()).startedAtMs();
    shard.execute(
        new Command.Open(id, startedAtMs, List.of(), 0, "text/plain", ""),
        new Command.Prepare(id, 0, false),
        new Command.Commit(id));
    replayAsVersion6();
    if (restartTime.equals("beforeClose")) {
      restartFromCheckpoint();
    }
    shard.execute(new Command.Close("chat", 0, ""));
    if (restartTime.equals("afterClose")) {
      restartFromCheckpoint();
    }

    assertThat(shard.call(new Command.Commit(id))).isEqualTo(new Response.Committed(0, 0));
    assertThat(shard.getErrorCode(new TestAttempt("chat", 2, 1).open()))
        .isEqualTo(ErrorCode.STREAM_CLOSED);
    shard.execute(
        new Command.Delete("chat", 0),
        new Command.Create("chat", "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false));
    assertThat(shard.getErrorCode(new Command.Commit(id))).isEqualTo(ErrorCode.NOT_OPEN);
  }

  @Test
  void replayedPlainCloseKeepsOnlyTheOutcomesOfItsProducer() {
    TestAttempt owner = new TestAttempt("chat", 1, 1);
    shard.execute(owner.open(), owner.prepare(0), owner.commit());
    shard.execute(
        new Command.PlainAppend(
            "chat",
            "text/plain",
            RecordBatch.ofStrings(),
            true,
            null,
            new PlainProducer("p", 0, 0)));
    replayAsVersion6();

    assertThat(shard.getErrorCode(owner.commit())).isEqualTo(ErrorCode.ALREADY_RESOLVED);
  }

  @Test
  void replayedClosingCommitKeepsOnlyTheOutcomesOfItsProducer() {
    TestAttempt owner = new TestAttempt("chat", 1, 1);
    AttemptId id = new AttemptId("chat", "tool", new Epoch(0, 1, 1), "w");
    long startedAtMs = ((Command.Open) owner.open()).startedAtMs();
    shard.execute(owner.open(), owner.prepare(0), owner.commit());
    shard.execute(
        new Command.Open(id, startedAtMs, List.of(), 0, "text/plain", ""),
        new Command.Prepare(id, 0, true),
        new Command.Commit(id));
    replayAsVersion6();

    assertThat(shard.call(new Command.Commit(id))).isEqualTo(new Response.Committed(0, 0));
    assertThat(shard.getErrorCode(owner.commit())).isEqualTo(ErrorCode.ALREADY_RESOLVED);
  }

  private void restartFromCheckpoint() {
    shard.writeCheckpoints();
    shard.crashNode(1);
    shard.electLeader(1);
  }

  private void replayAsVersion6() {
    shard.log.stream().filter(entry -> entry.length > 0).forEach(entry -> entry[0] = 6);
    for (byte[] entry : shard.log) {
      int index = Bytes.indexOf(entry, PLACEHOLDER_TEXT.getBytes(ISO_8859_1));
      if (index >= 0) {
        entry[index + PLACEHOLDER_TEXT.length() - 1] = (byte) 0xE9;
      }
    }
    shard.nodes.get(1).receivesEntries = true;
    shard.electLeader(1);
  }

  private static Command createPlainAppend(String text) {
    return new Command.PlainAppend("chat", "text/plain", encodeLatin1(text), false, null, null);
  }

  private static RecordBatch encodeLatin1(String text) {
    return RecordBatch.of(List.of(text.getBytes(ISO_8859_1)));
  }
}
