package io.epochstream.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;
import net.jqwik.api.statistics.StatisticsReport;

class StateMachinePropertiesTest {
  private static final int STEP_COUNT = 300;
  private static final String GENERATION = StreamNames.pinGeneration(Commands.STREAM, "run");

  /** A logged command with the leader's response, or maintenance if {@code command} is null. */
  private record LogEntry(Command command, long timeMs, Response response, byte[] streamRow) {}

  @Property(tries = 600, seed = "1", shrinking = ShrinkingMode.OFF)
  @StatisticsReport(onFailureOnly = true)
  void responsesAndRecordsMatchTheReferenceModel(@ForAll long seed) {
    checkAgainstModel(seed, /* hasRollbacks= */ false);
  }

  @Property(tries = 600, seed = "5", shrinking = ShrinkingMode.OFF)
  @StatisticsReport(onFailureOnly = true)
  void rollbacksMatchTheReferenceModel(@ForAll long seed) {
    checkAgainstModel(seed, /* hasRollbacks= */ true);
    Statistics.label("rollback")
        .coverage(
            coverage -> {
              for (String kind :
                  List.of(
                      "Appended",
                      "ALREADY_PREPARED",
                      "SEQUENCE_GAP",
                      "INVALID_REQUEST",
                      "FENCED")) {
                coverage.check(kind).count(count -> count > 50);
              }
            });
  }

  private static void checkAgainstModel(long seed, boolean hasRollbacks) {
    Random random = new Random(seed);
    CommandGenerator generator = new CommandGenerator(random);
    TestReplica replica = new TestReplica();
    ReferenceModel model = new ReferenceModel();
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(12) == 0) {
        replica.advanceTime(500);
        model.advanceTime(500);
      }
      if (random.nextInt(10) == 0) {
        replica.restart();
      }
      Command command =
          hasRollbacks && random.nextInt(6) == 0
              ? generator.generateRollback(replica.stream)
              : generator.generateCommand(replica.stream, replica.nowMs);
      boolean mayBeDropped = model.mayHaveDroppedOutcome(command);
      String expected = model.execute(command);
      Response response = replica.execute(command);
      String actual = ReferenceModel.summarizeResponse(response);

      assertThat(actual)
          .as("step %d: %s", step, command)
          .isIn(expected, mayBeDropped ? "ALREADY_RESOLVED" : expected);
      assertThat(replica.committed).isEqualTo(model.committed);
      assertThat(List.copyOf(replica.staged.values())).isEqualTo(model.listStagedRecords());
      assertThat(replica.stream.listVisibleAttempts()).isEqualTo(model.listVisibleAttempts());
      assertThat(replica.stream.hasEnded()).isEqualTo(model.hasEnded());
      Statistics.label(command instanceof Command.Rollback ? "rollback" : "other")
          .collect(
              response instanceof Response.Refused refusal
                  ? refusal.code().name()
                  : response.getClass().getSimpleName());
    }
    Statistics.label("other")
        .coverage(
            coverage -> {
              for (String kind :
                  List.of(
                      "Committed",
                      "FENCED",
                      "IN_DOUBT",
                      "WRITER_CONFLICT",
                      "OUTCOME_CONFLICT",
                      "ALREADY_RESOLVED",
                      "SEQUENCE_GAP",
                      "STREAM_CLOSED")) {
                coverage.check(kind).count(count -> count > 500);
              }
            });
  }

  /**
   * The leader applies with a random lag and evicts at random; the follower restarts before each
   * entry.
   */
  @Property(tries = 400, seed = "2", shrinking = ShrinkingMode.OFF)
  void replicasThatApplyOnlyChangesAgreeWithTheSpeculativeState(@ForAll long seed) {
    checkReplicasAgree(Commands.STREAM, seed);
  }

  @Property(tries = 400, seed = "3", shrinking = ShrinkingMode.OFF)
  void replicasOfAGenerationAgreeWithTheSpeculativeState(@ForAll long seed) {
    checkReplicasAgree(GENERATION, seed);
  }

  /**
   * The twin withdraws its attempts where the generation is deleted. Start times and the wall clock
   * are random, and must not matter.
   */
  @Property(tries = 400, seed = "4", shrinking = ShrinkingMode.OFF)
  void deletedGenerationAcceptsExactlyTheWritesThatItsUndeletedTwinAccepts(@ForAll long seed) {
    Random random = new Random(seed);
    CommandGenerator generator = new CommandGenerator(random);
    TestReplica deleted = new TestReplica(GENERATION);
    TestReplica twin = new TestReplica(GENERATION);
    int deletedRecordCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(15) == 0 && deleted.stream.exists()) {
        deleted.deleteStream();
        twin.stream
            .listAttempts()
            .forEach(attempt -> twin.abortAttempt(attempt.getId(Commands.STREAM)));
        deletedRecordCount = twin.committed.size();
      } else if (random.nextInt(10) == 0) {
        deleted.shard.recordWallClock(deleted.nowMs + random.nextLong(-1_000_000, 1_000_000_000));
        deleted.restart();
      }
      Command command =
          generator.generateCommand(
              twin.stream, Commands.START_MS + random.nextInt(-1_000_000, 1_000_000));
      if (command instanceof Command.AttemptCommand
          && !(command instanceof Command.Prepare prepare && prepare.close())) {
        boolean isAccepted = !(deleted.execute(command) instanceof Response.Refused);
        boolean isAcceptedByTwin = !(twin.execute(command) instanceof Response.Refused);
        // An absent stream has no outcome to report for a repeated commit.
        assertThat(isAccepted)
            .as("step %d: %s", step, command)
            .isEqualTo(
                isAcceptedByTwin
                    && !(command instanceof Command.Commit && !deleted.stream.exists()));
      }
      assertThat(deleted.committed)
          .isEqualTo(twin.committed.subList(deletedRecordCount, twin.committed.size()));
      assertThat(deleted.stream.listVisibleAttempts()).isEqualTo(twin.stream.listVisibleAttempts());
    }
  }

  private static void checkReplicasAgree(String name, long seed) {
    Random random = new Random(seed);
    CommandGenerator generator = new CommandGenerator(random);
    TestReplica leader = new TestReplica(name);
    TestReplica follower = new TestReplica(name);
    TestReplica standalone = new TestReplica(name);
    ShardSettings settings =
        new ShardSettings(
            new Limits(1024, 1024, 1024, 24, 4, 2, 3, 1), 2000, 500, 500, 500, 5000, Expiry.UNSET);
    List.of(leader, follower, standalone).forEach(replica -> replica.shard.setSettings(settings));
    StreamStateMachine speculativeMachine =
        new StreamStateMachine(leader.shard.copy(), StreamEffects.NONE);
    ArrayDeque<LogEntry> inFlight = new ArrayDeque<>();
    int applyInterval = random.nextInt(1, 20);
    for (int step = 0; step < STEP_COUNT; step++) {
      StreamState view = leader.stream.getSpeculative();
      long changeCount = view.getChangeCount();
      Command command = null;
      Response response = null;
      if (random.nextInt(12) == 0) {
        standalone.advanceTime(500L * random.nextInt(1, 4));
        speculativeMachine.runMaintenance(view, standalone.nowMs);
      } else {
        command =
            random.nextInt(4) == 0
                ? generator.generatePlainCommand(standalone.nowMs)
                : generator.generateCommand(standalone.stream, standalone.nowMs);
        leader.loadMissingProducer(command, view);
        response = speculativeMachine.execute(command, view, standalone.nowMs);
        assertThat(response)
            .as("step %d: %s", step, command)
            .isEqualTo(standalone.execute(command));
      }
      if (view.getChangeCount() != changeCount) {
        assertThat(response instanceof Response.Refused)
            .as("%s changed the state", response)
            .isFalse();
        inFlight.add(
            new LogEntry(command, standalone.nowMs, response, RowCodec.encodeStream(view)));
      }
      int applyCount = random.nextInt(applyInterval) == 0 ? random.nextInt(inFlight.size() + 1) : 0;
      for (int i = 0; i < applyCount; i++) {
        follower.restart();
        applyEntry(follower, inFlight.element());
        applyEntry(leader, inFlight.remove());
      }
      if (random.nextInt(3) == 0) {
        leader.stream.evictIdleProducers();
      }
      if (inFlight.isEmpty() && random.nextBoolean()) {
        leader.stream.discardSpeculative();
      }
    }
    inFlight.forEach(entry -> applyEntry(follower, entry));
    assertThat(follower.events).isEqualTo(standalone.events);
    assertThat(follower.producerRows).containsExactlyInAnyOrderEntriesOf(standalone.producerRows);
    assertThat(follower.shard.getPurgeHorizon()).isEqualTo(standalone.shard.getPurgeHorizon());
  }

  private static void applyEntry(TestReplica replica, LogEntry entry) {
    replica.nowMs = entry.timeMs();
    if (entry.command() == null) {
      replica.advanceTime(0);
    } else {
      assertThat(replica.execute(entry.command())).isEqualTo(entry.response());
    }
    assertThat(RowCodec.encodeStream(replica.stream)).isEqualTo(entry.streamRow());
  }
}
