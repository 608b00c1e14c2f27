package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Refused opens must not delay the opens that the cluster has capacity for. */
class OpenPacingTest extends ChannelFixture {
  private static final long TASK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIDDLE_HASH = StreamHash.END / 2;
  private static final Response STREAM_OVERLOADED =
      new Response.Refused(
          ErrorCode.OVERLOADED, Response.Refused.STREAM_OVERLOAD_PREFIX + "scripted");

  private int streamCount;
  private int pendingTaskCount;
  private double permitCount;

  @Test
  void overloadedShardDelaysNoOpenOfAnotherShardOnItsNode() {
    List<Integer> nodeIds = List.of(1, 2, 3);
    RoutingTable table =
        new RoutingTable(
            "cluster",
            cluster.getTable().nodes(),
            List.of(
                new RoutingTable.Entry(new ShardRoute(0, 0, MIDDLE_HASH, nodeIds), 2),
                new RoutingTable.Entry(
                    new ShardRoute(1, MIDDLE_HASH, StreamHash.END, nodeIds), 2)));
    cluster.nodes.forEach(node -> node.setRoutingTable(table));
    openAttempt();

    assertThat(measureOpenDelaysMs(stream -> StreamHash.hashName(stream) < MIDDLE_HASH))
        .allMatch(delayMs -> delayMs < 10);
  }

  /** A leader refuses the opens of one stream if that has too many undecided attempts. */
  @Test
  void overloadedStreamDelaysTheOpensOfItsShardOnlyBriefly() {
    openAttempt();

    assertThat(measureOpenDelaysMs("stream-0"::equals)).allMatch(delayMs -> delayMs < 1500);
  }

  @Test
  void overloadedStreamDoesNotBlockAShortQueue() {
    openAttempt();
    cluster.script =
        request ->
            request instanceof Command.Open open && open.stream().equals("stream-0")
                ? STREAM_OVERLOADED
                : null;
    openNewStream(response -> {});
    cluster.runForMillis(100);
    List<Response> responses = new ArrayList<>();

    for (int index = 0; index < 3; index++) {
      openNewStream(responses::add);
    }
    cluster.runForMillis(1500);

    assertThat(responses).containsExactly(OPENED, OPENED, OPENED);
  }

  @Test
  void overloadedStreamsDoNotBlockAShortQueueThatProgresses() {
    openAttempt();
    cluster.script =
        request ->
            request instanceof Command.Open open && open.stream().matches("stream-[01]")
                ? STREAM_OVERLOADED
                : null;
    openNewStream(response -> {});
    openNewStream(response -> {});

    for (int round = 0; round < 15; round++) {
      List<Response> responses = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        openNewStream(responses::add);
      }
      cluster.runForMillis(1500);
      assertThat(responses).as("round %d", round).containsExactly(OPENED, OPENED, OPENED);
    }
  }

  /** The limit on undecided attempts is per node, so all its resident streams reach it at once. */
  @Test
  void laterOverloadedStreamsDoNotBlockAnOpen() {
    openAttempt();
    cluster.script =
        request ->
            request instanceof Command.Open open && !open.stream().equals("stream-1")
                ? STREAM_OVERLOADED
                : null;
    openNewStream(response -> {});
    cluster.runForMillis(100);
    List<Response> responses = new ArrayList<>();

    openNewStream(responses::add);
    for (int index = 0; index < 300; index++) {
      openNewStream(response -> {});
    }
    cluster.runForMillis(10_000);

    assertThat(responses).containsExactly(OPENED);
  }

  /** The load is 100 tasks per second, and the capacity after the outage is 200 opens. */
  @Test
  void backlogDrainsAlthoughTheEngineRetriesLateTasks() {
    openAttempt();
    cluster.script =
        request -> {
          if (permitCount < 1) {
            return OVERLOADED;
          }
          permitCount--;
          return null;
        };
    runTasks(/* durationSeconds= */ 40, /* opensPerSecond= */ 0);
    assertThat(pendingTaskCount).isEqualTo(4000);

    runTasks(/* durationSeconds= */ 90, /* opensPerSecond= */ 200);
    assertThat(pendingTaskCount).isLessThan(10);
  }

  /** Opens 100 streams per second for 5 s, and returns the delays of those that are not refused. */
  private List<Long> measureOpenDelaysMs(Predicate<String> isOverloaded) {
    cluster.script =
        request ->
            request instanceof Command.Open open && isOverloaded.test(open.stream())
                ? OVERLOADED
                : null;
    List<Long> delaysMs = new ArrayList<>();
    int expectedCount = 0;
    for (int index = 0; index < 500; index++) {
      long startNanos = cluster.scheduler.getNowNanos();
      String stream =
          openNewStream(
              response -> {
                if (response.equals(OPENED)) {
                  delaysMs.add(
                      TimeUnit.NANOSECONDS.toMillis(cluster.scheduler.getNowNanos() - startNanos));
                }
              });
      expectedCount += isOverloaded.test(stream) ? 0 : 1;
      cluster.runForMillis(10);
    }
    cluster.runForMillis(2000);
    assertThat(delaysMs).hasSize(expectedCount).hasSizeBetween(200, 499);
    return delaysMs;
  }

  private void runTasks(int durationSeconds, int opensPerSecond) {
    for (int index = 0; index < 100 * durationSeconds; index++) {
      // As in a leader's limiter, unused permits accumulate for 0.3 s.
      permitCount = Math.min(permitCount + opensPerSecond / 100.0, 0.3 * opensPerSecond);
      pendingTaskCount++;
      startAttempt();
      cluster.runForMillis(10);
    }
  }

  /**
   * Completes a task if its open succeeds within {@link #TASK_TIMEOUT_NANOS}, and otherwise retries
   * it. Each attempt has a new stream, because a retry usually comes from another worker.
   */
  private void startAttempt() {
    long startNanos = cluster.scheduler.getNowNanos();
    boolean[] completed = {false};
    openNewStream(
        response -> {
          if (response.equals(OPENED)
              && cluster.scheduler.getNowNanos() - startNanos < TASK_TIMEOUT_NANOS) {
            completed[0] = true;
            pendingTaskCount--;
          }
        });
    cluster.scheduler.schedule(
        TASK_TIMEOUT_NANOS,
        () -> {
          if (!completed[0]) {
            startAttempt();
          }
        });
  }

  private String openNewStream(Consumer<Response> callback) {
    AttemptId attempt = new AttemptId("stream-" + streamCount++, "workflow", ATTEMPT.epoch(), "w");
    client.send(new Command.Open(attempt, 1, List.of(), 0, "application/json", ""), callback);
    return attempt.stream();
  }
}
