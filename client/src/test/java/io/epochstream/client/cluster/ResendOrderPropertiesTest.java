package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.ShardState;
import io.epochstream.core.StreamEffects;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Compares the outcomes of resent commands with those of call order, on the real state machine. */
class ResendOrderPropertiesTest {
  private static final long NOW_MS = 1_000_000;
  private static final int TASK_COUNT = 5;

  /** A stream that records the commits and aborts that it accepts, in order. */
  private static final class OutcomeRecorder {
    final List<Command> outcomes = new ArrayList<>();
    private final StreamState stream = new StreamState(STREAM);
    private final StreamStateMachine machine =
        new StreamStateMachine(new ShardState(), StreamEffects.NONE);

    Response executeCommand(Command command) {
      Response response = machine.execute(command, stream, NOW_MS);
      if (!(response instanceof Response.Refused)
          && (command instanceof Command.Commit || command instanceof Command.Abort)) {
        outcomes.add(command);
      }
      return response;
    }
  }

  @Test
  void resendsHaveTheOutcomesOfCallOrder() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new SplittableRandom(seed);
      List<Command> commands = generateCommands(random);
      var expected = new OutcomeRecorder();
      commands.forEach(expected::executeCommand);

      assertThat(executeUnderOverload(commands, random))
          .as("seed %d: %s", seed, commands)
          .isNotEmpty()
          .isEqualTo(expected.outcomes);
    }
  }

  @Test
  void abortWithoutAnEarlierCommitIsResentWithItsRefusedOpen() {
    var shard = new ScriptedShard(ChannelOptions.DEFAULT);
    Command abort = new Command.Abort(TestMessages.OPEN.attempt(), 1);
    shard.sendRequests(TestMessages.OPEN);
    shard.getLeader().sendResponses(TestMessages.createRefusal(ErrorCode.OVERLOADED));
    shard.sendRequests(TestMessages.APPEND, abort);
    shard.awaitBackoff();

    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(TestMessages.OPEN, abort);
  }

  @Test
  void abortBehindARelayedCommitIsResentBehindIt() {
    var shard = new ScriptedShard(ChannelOptions.DEFAULT.withSoftConnectionLimit(1));
    Command abort = new Command.Abort(TestMessages.OPEN.attempt(), 1);
    shard.runMillis(1000);
    shard.sendRequests(TestMessages.APPEND);
    ScriptedNode relay = shard.getLeader();
    relay.sendResponses(TestMessages.APPENDED);
    shard.electLeader(2);
    shard.sendRequests(TestMessages.COMMIT, abort);

    relay.sendResponses(TestMessages.createRefusal(ErrorCode.OVERLOADED));

    assertThat(relay.relayedRequestCount).isEqualTo(2);
    assertThat(shard.getLeader().getUnansweredRequests())
        .containsExactly(TestMessages.COMMIT, abort);
  }

  private static List<Command> executeUnderOverload(
      List<Command> commands, SplittableRandom random) {
    var shard = new ScriptedShard(ChannelOptions.DEFAULT);
    var recorder = new OutcomeRecorder();
    Response overload =
        new Response.Refused(
            ErrorCode.OVERLOADED,
            random.nextBoolean() ? Response.Refused.STREAM_OVERLOAD_PREFIX : "scripted");
    Queue<Command> unsent = new ArrayDeque<>(commands);
    for (int round = 0; round < 100 && shard.results.size() < commands.size(); round++) {
      for (int count = random.nextInt(1, 30); count > 0 && !unsent.isEmpty(); count--) {
        shard.sendRequests(unsent.remove());
      }
      boolean mayRefuse = round < 6;
      answerRequests(
          shard.getLeader(), recorder, overload, () -> mayRefuse && random.nextInt(3) == 0);
      if (shard.getLeader().getUnansweredRequests().isEmpty()) {
        shard.awaitBackoff();
      }
    }
    assertThat(shard.results).hasSameSizeAs(commands);
    return recorder.outcomes;
  }

  /** Refuses any open or append for which {@code isOverloaded} holds. */
  private static void answerRequests(
      ScriptedNode leader,
      OutcomeRecorder recorder,
      Response overload,
      BooleanSupplier isOverloaded) {
    for (int count = leader.getUnansweredRequests().size();
        count > 0 && !leader.getUnansweredRequests().isEmpty();
        count--) {
      Request request = leader.getUnansweredRequests().get(0);
      boolean isRefused =
          (request instanceof Command.Open || request instanceof Command.Append)
              && isOverloaded.getAsBoolean();
      leader.sendResponses(isRefused ? overload : recorder.executeCommand((Command) request));
    }
  }

  /** Interleaves tasks. Each names those that are unfinished at its start as concurrent. */
  private static List<Command> generateCommands(SplittableRandom random) {
    List<Command> commands = new ArrayList<>();
    var commandsByTask = new TreeMap<Long, Queue<Command>>();
    long nextTask = 0;
    while (nextTask < TASK_COUNT || !commandsByTask.isEmpty()) {
      List<Long> tasks = List.copyOf(commandsByTask.keySet());
      if (nextTask < TASK_COUNT && (tasks.isEmpty() || random.nextInt(5) == 0)) {
        commandsByTask.put(nextTask, generateTask(nextTask, tasks, random));
        nextTask++;
      } else {
        commands.add(
            List.copyOf(commandsByTask.values()).get(random.nextInt(tasks.size())).remove());
        commandsByTask.values().removeIf(Queue::isEmpty);
      }
    }
    return commands;
  }

  private static Queue<Command> generateTask(
      long task, List<Long> concurrentTasks, SplittableRandom random) {
    Queue<Command> commands = new ArrayDeque<>();
    String producer = random.nextInt(5) == 0 ? "other" : AttemptId.DEFAULT_PRODUCER;
    int attemptCount = random.nextInt(1, 3);
    for (int number = 1; number <= attemptCount; number++) {
      var attempt = new AttemptId(STREAM, producer, new Epoch(1, task, number), "writer");
      commands.add(new Command.Open(attempt, NOW_MS, concurrentTasks, 0, "text/plain", ""));
      commands.add(new Command.Append(attempt, 0, RecordBatch.ofStrings("record")));
      commands.add(new Command.Prepare(attempt, 1, false));
      if (number == attemptCount && random.nextInt(4) > 0) {
        commands.add(new Command.Commit(attempt));
        if (random.nextInt(4) > 0) {
          break;
        }
      }
      commands.add(new Command.Abort(attempt, NOW_MS));
    }
    return commands;
  }
}
