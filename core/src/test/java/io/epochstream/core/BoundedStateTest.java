package io.epochstream.core;

import static io.epochstream.core.Commands.START_MS;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static io.epochstream.core.Commands.createOpen;
import static io.epochstream.core.Commands.withProducer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BoundedStateTest {
  private final TestReplica replica = new TestReplica();

  @Test
  void millionAttemptsOverTenThousandRunsLeaveTheProducerRowTheSameSize() {
    StreamStateMachine machine = new StreamStateMachine(new ShardState(), StreamEffects.NONE);
    StreamState stream = new StreamState(STREAM);
    RecordBatch records = RecordBatch.ofStrings("1");
    Set<Integer> rowSizes = new HashSet<>();
    for (int run = 0; run < 10_000; run++) {
      for (int index = 0; index < 100; index++) {
        AttemptId id = createId(run, index / 2, index % 2);
        machine.execute(createOpen(id, START_MS), stream, START_MS);
        machine.execute(new Command.Append(id, 0, records), stream, START_MS);
        if (id.epoch().attempt() == 1) {
          machine.execute(new Command.Prepare(id, 1, false), stream, START_MS);
          machine.execute(new Command.Commit(id), stream, START_MS);
        }
      }
      rowSizes.add(
          RowCodec.encodeProducer(stream.producers.get(AttemptId.DEFAULT_PRODUCER)).length);
    }

    assertThat(stream.getNextOffset()).isEqualTo(500_000);
    assertThat(rowSizes).containsExactly(167);
    assertThat(RowCodec.encodeStream(stream)).hasSizeLessThan(167 + 48);
    assertRefused(
        machine.execute(createOpen(createId(0, 0, 0), START_MS), stream, START_MS),
        ErrorCode.FENCED);
  }

  @Test
  void hundredThousandChildProducersLeaveMemoryAndKeepTheirFences() {
    StreamStateMachine speculativeMachine =
        new StreamStateMachine(replica.shard.copy(), StreamEffects.NONE);
    StreamState view = replica.stream.getSpeculative();
    for (int child = 0; child < 100_000; child++) {
      AttemptId id = withProducer(createId(1, 1, 1), "child-" + child);
      for (Command command :
          List.of(
              createOpen(id, START_MS),
              new Command.Prepare(id, 0, false),
              new Command.Commit(id))) {
        replica.loadMissingProducer(command, view);
        speculativeMachine.execute(command, view, START_MS);
        replica.execute(command);
      }
      replica.stream.evictIdleProducers();
      assertThat(replica.stream.getLoadedProducerCount() + view.getLoadedProducerCount()).isZero();
    }

    assertThat(replica.stream.getProducerRowCount()).isEqualTo(100_000);
    assertRefused(
        replica.openAttempt(withProducer(createId(1, 1, 2), "child-0")), ErrorCode.FENCED);
  }

  @Test
  void sizeEstimateIncludesTheProducerNamesOfRecentOutcomes() {
    for (int task = 1; task <= AttemptDecision.HISTORY_LENGTH; task++) {
      replica.writeCommitted(withProducer(createId(1, task, 1), "p".repeat(1000) + task));
    }
    StreamState loaded = RowCodec.decodeStream(STREAM, RowCodec.encodeStream(replica.stream));
    long nameBytes =
        loaded.header.finalOutcomes.stream()
            .mapToLong(outcome -> outcome.producer().length())
            .sum();
    assertThat(nameBytes).isGreaterThan(8000);

    assertThat(loaded.estimateBytes()).isGreaterThan(nameBytes);
  }

  @Test
  void openReplyListsOnlyTheOldestPreparedAttempts() {
    List<AttemptId> children = new ArrayList<>();
    for (int child = 0; child < Response.Opened.MAX_LISTED_ATTEMPTS + 5; child++) {
      children.add(withProducer(createId(1, 1, 1), "child-" + child));
      replica.writePrepared(children.get(child));
    }

    var opened = (Response.Opened) replica.openAttempt(createId(1, 1, 1));

    assertThat(opened.prepared())
        .extracting(AttemptInfo::id)
        .isEqualTo(children.subList(0, Response.Opened.MAX_LISTED_ATTEMPTS));
  }

  @Test
  void emptyStreamKeepsItsFencesForMonths() {
    replica.openAttempt(createId(1, 1, 2));
    for (int day = 0; day < 90; day++) {
      replica.advanceTime(TimeUnit.DAYS.toMillis(1));
      replica.restart();
    }

    assertRefused(replica.openAttempt(createId(1, 1, 1)), ErrorCode.FENCED);
    assertRefused(replica.openAttempt(createId(1, 1, 2)), ErrorCode.FENCED);
    assertAccepted(replica.openAttempt(createId(1, 1, 3)));
  }

  @Test
  void purgeHorizonDoesNotFenceAStreamThatAlreadyExists() {
    replica.openAttempt(createId(1, 1, 1));
    replica.shard.raisePurgeHorizon(StartThreshold.ofStartTime(START_MS + 1000));

    assertAccepted(replica.openAttempt(createId(1, 2, 1)));
  }

  @Test
  void commandWithoutItsProducerRowThrowsInsteadOfIgnoringTheFence() {
    AttemptId child = withProducer(createId(1, 1, 1), "child");
    replica.writeCommitted(child);
    replica.stream.evictIdleProducers();
    StreamStateMachine machine = new StreamStateMachine(replica.shard, StreamEffects.NONE);

    assertThatThrownBy(() -> machine.execute(createOpen(child, START_MS), replica.stream, START_MS))
        .hasMessage("the row of producer child is not loaded");
  }
}
