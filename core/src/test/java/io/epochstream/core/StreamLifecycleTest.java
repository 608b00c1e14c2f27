package io.epochstream.core;

import static io.epochstream.core.Commands.JSON;
import static io.epochstream.core.Commands.START_MS;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static io.epochstream.core.Commands.createOpen;
import static io.epochstream.core.Commands.createSettings;
import static io.epochstream.core.Commands.withProducer;
import static io.epochstream.core.Commands.withWriter;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamLifecycleTest {
  private static final AttemptId FIRST = createId(1, 1, 1);
  private static final AttemptId CHILD = withProducer(FIRST, "child");
  private static final long SKEW_MARGIN_MS = ShardSettings.DEFAULT.clockSkewMarginMs();
  private static final long GRACE_MS = ShardSettings.DEFAULT.tombstoneGraceMs();

  private final TestReplica replica = new TestReplica();

  @Test
  void streamRowKeepsTheIncarnationThatItReplaced() {
    Command create =
        new Command.Create(Commands.STREAM, Commands.JSON, Expiry.NEVER, RecordBatch.EMPTY, false);
    replica.execute(create);
    long firstIncarnation = replica.stream.getIncarnation();
    replica.deleteStream();
    replica.execute(create);
    replica.restart();

    assertThat(replica.stream.getDeletedIncarnation()).isEqualTo(firstIncarnation);
  }

  @Test
  void stagedCloseTakesEffectAtCommitAndTheEndMarkerWaitsForPreparedAttempts() {
    replica.writePrepared(CHILD, "child");
    replica.writeUnprepared(withProducer(FIRST, "unprepared"), "withdrawn");
    replica.writeUnprepared(FIRST, "owner");
    replica.execute(new Command.Prepare(FIRST, 1, true));
    assertThat(replica.stream.isClosed()).isFalse();

    replica.commitAttempt(FIRST);
    assertThat(
            assertRefused(replica.openAttempt(createId(2, 1, 1)), ErrorCode.STREAM_CLOSED).stream()
                .hasEnded())
        .isFalse();
    replica.commitAttempt(CHILD);
    replica.restart();

    assertThat(replica.commitAttempt(FIRST)).isEqualTo(new Response.Committed(0, 1));
    assertThat(replica.commitAttempt(CHILD)).isEqualTo(new Response.Committed(1, 1));
    assertThat(replica.events).endsWith("end 2 completed").containsOnlyOnce("end 2 completed");
    assertThat(replica.committed).containsExactly("owner", "child");
  }

  @Test
  void abortUndoesAStagedClose() {
    replica.openAttempt(FIRST);
    replica.execute(new Command.Prepare(FIRST, 0, true));

    replica.abortAttempt(FIRST);
    replica.writeCommitted(createId(1, 1, 2), "a");

    assertThat(replica.stream.isClosed()).isFalse();
  }

  @Test
  void zombieIsRefusedAfterCloseDeletePurgeAndNameReuse() {
    Command.Open zombie = createOpen(createId(9, 9, 9), START_MS + SKEW_MARGIN_MS);
    replica.writeCommitted(FIRST, "a");
    replica.closeStream();
    assertRefused(replica.execute(zombie), ErrorCode.STREAM_CLOSED);

    replica.deleteStream();
    replica.restart();
    assertRefused(replica.execute(zombie), ErrorCode.FENCED);
    assertRefused(replica.appendRecords(zombie.attempt(), 0, "zombie"), ErrorCode.STREAM_NOT_FOUND);

    replica.advanceTime(SKEW_MARGIN_MS + GRACE_MS - 1);
    assertThat(RowCodec.encodeStream(replica.stream)).isNotNull();
    replica.advanceTime(1);
    assertThat(RowCodec.encodeStream(replica.stream)).isNull();
    replica.restart();
    assertRefused(replica.execute(zombie), ErrorCode.FENCED);

    replica.writeCommitted(FIRST, "reused");
    assertRefused(replica.execute(zombie), ErrorCode.FENCED);
    assertThat(replica.stream.getIncarnation()).isEqualTo(2);
    assertThat(replica.committed).containsExactly("reused");

    replica.closeStream();
    assertRefused(replica.execute(zombie), ErrorCode.FENCED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fastClockAtTheDeletePostponesThePurgeExceptInALegacyEntry(boolean isLegacyEntry) {
    replica.shard.setLegacyEntry(isLegacyEntry);
    replica.shard.recordWallClock(START_MS);
    createStream(Expiry.NEVER);
    replica.shard.recordWallClock(START_MS + 60_000);
    replica.deleteStream();

    replica.advanceTime(SKEW_MARGIN_MS + GRACE_MS);
    assertThat(RowCodec.encodeStream(replica.stream) == null).isEqualTo(isLegacyEntry);

    replica.advanceTime(60_000);
    assertThat(RowCodec.encodeStream(replica.stream)).isNull();
  }

  @Test
  void tombstoneCoversAStartTimeFromAFastClockThroughLaterIncarnations() {
    Command.Open open = createOpen(FIRST, START_MS + 60_000);
    replica.execute(open);
    replica.deleteStream();
    createStream(Expiry.NEVER);
    replica.deleteStream();

    assertRefused(replica.execute(open), ErrorCode.FENCED);
    assertAccepted(replica.execute(createOpen(FIRST, START_MS + 60_001)));
  }

  @Test
  void version5EntriesReplayWithTheThresholdOfTheClose() {
    replica.shard = new ShardState();
    replica.restart();
    replica.writeCommitted(FIRST, "a");
    replica.closeStream();
    replica.advanceTime(SKEW_MARGIN_MS + 1);
    replica.deleteStream();

    replica.writeCommitted(FIRST, "reused");

    assertThat(replica.committed).containsExactly("reused");
  }

  @Test
  void abortWithdrawsAnAttemptThatTheThresholdPassedAfterItsOpen() {
    replica.writeCommitted(FIRST, "a");
    replica.shard.recordWallClock(START_MS + GRACE_MS);
    replica.deleteStream();
    replica.shard.recordWallClock(START_MS);
    replica.advanceTime(SKEW_MARGIN_MS + 1);
    replica.writePrepared(FIRST, "b");
    replica.shard.recordWallClock(START_MS + GRACE_MS);

    assertAccepted(replica.execute(new Command.Abort(FIRST, replica.nowMs)));

    assertThat(replica.stream.getUndecidedAttemptCount()).isZero();
  }

  @Test
  void startTimeFarInTheFutureIsRefused() {
    assertRefused(replica.execute(createOpen(FIRST, Long.MAX_VALUE)), ErrorCode.INVALID_REQUEST);
    assertRefused(
        replica.execute(new Command.Abort(FIRST, START_MS + GRACE_MS)), ErrorCode.INVALID_REQUEST);
    assertThat(replica.stream.exists()).isFalse();
  }

  @Test
  void commandsForAnEarlierIncarnationAffectNothing() {
    replica.writePrepared(withWriter(FIRST, "old"), "old");
    replica.deleteStream();
    replica.advanceTime(SKEW_MARGIN_MS + 1);
    replica.writeUnprepared(FIRST, "new");
    AttemptId oldRetry = withWriter(createId(1, 1, 2), "old");

    assertAccepted(replica.execute(new Command.Abort(oldRetry, START_MS)));
    assertRefused(replica.abortAttempt(oldRetry), ErrorCode.NOT_OPEN);
    assertRefused(replica.commitAttempt(withWriter(FIRST, "old")), ErrorCode.WRITER_CONFLICT);
    assertRefused(replica.execute(new Command.Close(STREAM, 1, "")), ErrorCode.STREAM_REPLACED);
    assertRefused(replica.execute(new Command.Trim(STREAM, 1, 0)), ErrorCode.STREAM_REPLACED);
    assertRefused(replica.execute(new Command.Delete(STREAM, 1)), ErrorCode.STREAM_REPLACED);

    replica.writeCommitted(FIRST, "new");
    assertThat(replica.committed).containsExactly("new");
  }

  @Test
  void expiryClosesFirstAndWaitsForOutcomes() {
    createStream(new Expiry(Expiry.UNSET, START_MS + 1000));
    replica.writePrepared(FIRST, "a");

    replica.advanceTime(5000);
    assertRefused(replica.openAttempt(CHILD), ErrorCode.STREAM_CLOSED);
    assertAccepted(replica.commitAttempt(FIRST));
    replica.advanceTime(0);

    assertThat(replica.events).endsWith("commit [1, 1, 1]", "end 1 expired", "delete 1");
  }

  @Test
  void writesAndRenewalsRestartTheTtl() {
    createStream(new Expiry(1000, Expiry.UNSET));
    replica.advanceTime(999);
    replica.writeCommitted(FIRST, "a");
    replica.advanceTime(999);
    replica.execute(new Command.RenewTtl(STREAM));
    replica.restart();
    replica.advanceTime(999);
    assertThat(replica.stream.getInfo(replica.nowMs).idleMs()).isEqualTo(1998);

    replica.advanceTime(1);

    assertThat(replica.stream.exists()).isFalse();
  }

  @Test
  void maximumDurationsDoNotOverflow() {
    createStream(new Expiry(Long.MAX_VALUE, Expiry.UNSET));
    assertAccepted(
        replica.execute(new Command.Open(FIRST, START_MS, List.of(), Long.MAX_VALUE, JSON, "")));
    replica.restart();

    assertThat(replica.stream.getNextDeadlineMs()).isEqualTo(StreamState.NO_DEADLINE);
    assertThat(replica.stream.getInfo(START_MS).expiry().ttlMs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void retentionCountsFromTheEndMarker() {
    replica.shard.setSettings(createSettings(Limits.DEFAULT, 1000));
    replica.writePrepared(FIRST, "a");
    replica.closeStream();
    replica.advanceTime(5000);
    replica.commitAttempt(FIRST);
    replica.advanceTime(999);
    assertThat(replica.committed).containsExactly("a");

    replica.advanceTime(1);

    assertThat(replica.stream.exists()).isFalse();
  }

  @Test
  void trimOnlyAdvancesAndKeepsFences() {
    replica.writeCommitted(FIRST, "a", "b", "c");

    assertAccepted(replica.execute(new Command.Trim(STREAM, 1, 3)));
    assertAccepted(replica.execute(new Command.Trim(STREAM, 0, 1)));
    assertRefused(replica.execute(new Command.Trim(STREAM, 0, 4)), ErrorCode.INVALID_REQUEST);

    assertThat(replica.events).endsWith("trim 0 to 3");
    assertThat(replica.stream.getFirstOffset()).isEqualTo(3);
    assertRefused(replica.openAttempt(FIRST), ErrorCode.FENCED);
  }

  @Test
  void shardTimeNeverDecreases() {
    replica.writeCommitted(FIRST);
    replica.nowMs -= GRACE_MS;

    replica.deleteStream();

    assertRefused(replica.execute(createOpen(CHILD, START_MS + 1)), ErrorCode.FENCED);
  }

  @Test
  void streamReportsTheLatestReferenceOfItsOwner() {
    replica.execute(new Command.Open(FIRST, START_MS, List.of(), 0, JSON, "run-1"));
    replica.execute(new Command.Open(createId(2, 1, 1), START_MS, List.of(), 0, JSON, "run-2"));
    replica.execute(new Command.Open(CHILD, START_MS, List.of(), 0, JSON, "child-run"));

    assertThat(replica.stream.getInfo(START_MS).reference()).isEqualTo("run-2");
  }

  private void createStream(Expiry expiry) {
    assertAccepted(
        replica.execute(new Command.Create(STREAM, JSON, expiry, RecordBatch.EMPTY, false)));
  }

  @Test
  void entryOfAnEarlierReleaseStillChangesThePlaceholdersContentTypeInPlace() {
    TestReplica legacy = new TestReplica();
    legacy.shard.setPrecedesGenerations(true);
    legacy.execute(new Command.Abort(createId(0, 1, 1), legacy.nowMs));

    legacy.execute(
        new Command.Open(createId(0, 1, 2), legacy.nowMs, List.of(), 0, "text/plain", ""));

    assertThat(legacy.stream.getIncarnation()).isEqualTo(1);
    assertThat(legacy.stream.getContentKind()).isEqualTo(ContentKind.TEXT);
    assertThat(legacy.shard.getCommitTimeMs()).isZero();
  }
}
