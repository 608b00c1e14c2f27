package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Issues whole attempts on one stream without waiting, as an HTTP batch does, and then deletes the
 * stream. Each task supersedes the previous one, so a command that overtakes another causes a
 * permanent refusal or changes the order of the commits.
 */
final class PipelinedAttemptWorkload {
  private static final int TASK_COUNT = 6;

  /** Some seeds have a default that an outage exceeds, which would fence the first attempt. */
  private static final long ATTEMPT_TIMEOUT_MS = 3_600_000;

  private static final long MAX_GAP_NANOS = 2_000_000;
  private static final long ROUND_GAP_NANOS = 50_000_000;

  private final EventLoop loop;
  private final ClusterChannel channel;
  private final List<Command> commands = new ArrayList<>();
  private final Map<Integer, Response> resultsByIndex = new TreeMap<>();
  private int streamCount;
  private boolean stopping;
  private boolean stopped;

  PipelinedAttemptWorkload(SimulatedCluster cluster, SimulatedClient writer) {
    loop = writer.loop;
    channel = new RoutingChannel(loop, writer.network, cluster.seeds, ChannelOptions.DEFAULT);
    loop.execute(this::startRound);
  }

  /** Stops once the current stream has been checked. */
  void requestStop() {
    stopping = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void startRound() {
    if (stopping) {
      stopped = true;
      channel.close();
      return;
    }
    String stream = "pipelined/attempts-" + streamCount++;
    commands.clear();
    resultsByIndex.clear();
    for (int task = 0; task < TASK_COUNT; task++) {
      AttemptId attempt =
          new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(1, task, 1), "writer");
      commands.add(
          new Command.Open(
              attempt, loop.currentTimeMillis(), List.of(), ATTEMPT_TIMEOUT_MS, "text/plain", ""));
      commands.add(new Command.Append(attempt, 0, RecordBatch.ofStrings("record")));
      commands.add(new Command.Prepare(attempt, 1, /* close= */ false));
      commands.add(new Command.Commit(attempt));
      commands.add(new Command.Abort(attempt, 0));
    }
    sendCommand(0);
  }

  private void sendCommand(int index) {
    channel.send(
        commands.get(index),
        response -> {
          resultsByIndex.put(index, response);
          if (resultsByIndex.size() == commands.size()) {
            checkResults();
            deleteStream();
          }
        });
    if (index + 1 < commands.size()) {
      loop.schedule(loop.getRandom().nextLong(MAX_GAP_NANOS), () -> sendCommand(index + 1));
    }
  }

  /** Checks the tasks before the first refusal that a fault or a wrong clock explains. */
  private void checkResults() {
    long expectedOffset = 0;
    for (int index = 0; index < commands.size(); index++) {
      Response result = resultsByIndex.get(index);
      if (result instanceof Response.Refused refusal
          && (refusal.code().isRetryable()
              || (index == 0 && refusal.code() == ErrorCode.INVALID_REQUEST)
              || (index == 0 && refusal.detail().contains("deleted")))) {
        return;
      }
      Command command = commands.get(index);
      boolean isValid =
          command instanceof Command.Commit
              ? new Response.Committed(expectedOffset++, 1).equals(result)
              : (result instanceof Response.Refused) == (command instanceof Command.Abort);
      checkState(
          isValid,
          "violation: %s got %s, which call order does not give; all results: %s",
          command,
          result,
          resultsByIndex);
    }
  }

  private void deleteStream() {
    channel.send(
        new Command.Delete(commands.get(0).stream(), Command.IncarnationCommand.ANY),
        response -> {
          boolean isRetryable =
              response instanceof Response.Refused refusal && refusal.code().isRetryable();
          loop.schedule(ROUND_GAP_NANOS, isRetryable ? this::deleteStream : this::startRound);
        });
  }
}
