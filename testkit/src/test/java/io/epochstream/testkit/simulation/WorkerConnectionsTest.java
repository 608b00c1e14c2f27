package io.epochstream.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncAttemptWriter;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers with Saltgrove's attempts and lease subscriptions, in a cluster of 48 nodes. */
class WorkerConnectionsTest {
  private static final int NODE_COUNT = 48;
  private static final int WORKER_COUNT = 6;
  private static final int LEASE_COUNT = 4;
  private static final int ATTEMPTS_PER_WORKER = 8;
  private static final int BURST_SIZE = 300;
  private static final int RECORD_GAP_MS = 140;

  private final Scheduler scheduler = new Scheduler(1);
  private final Trace trace = new Trace(scheduler, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, trace, ScaleSimulation.createSettings(NODE_COUNT, 1, 2 * NODE_COUNT));
  private final List<Worker> workers = new ArrayList<>();
  private final List<Object> failures = new ArrayList<>();
  private long appendCount;
  private long commitCount;
  private long maxCommitNanos;
  private long maxConnectionCount;

  private final class Worker implements ClusterChannel.Subscriber {
    final String host;
    final EventLoop loop;
    final AsyncClient client;
    int attemptCount;
    int snapshotCount;

    Worker(String host) {
      this.host = host;
      SimulatedClient machine = cluster.addClient(host);
      loop = machine.loop;
      ClusterChannel channel = machine.openChannel(ChannelOptions.DEFAULT);
      client =
          new AsyncClient(
              loop, channel, OutcomeSource.NONE, loop, AsyncClient.DEFAULT_MAX_BUFFER_BYTES);
      for (int i = 0; i < LEASE_COUNT; i++) {
        var unused = channel.subscribe("lease-" + i, /* provisional= */ false, this);
      }
      for (int i = 0; i < ATTEMPTS_PER_WORKER; i++) {
        loop.schedule(MILLISECONDS.toNanos(100L * i), this::startAttempt);
      }
    }

    void startAttempt() {
      AttemptSpec spec =
          AttemptSpec.builder(
                  host + "/" + attemptCount++, new Epoch(1, 1, 1), loop.currentTimeMillis())
              .build();
      continueAttempt(
          client.openAttempt(spec, AttemptListener.NONE), loop.getRandom().nextInt(3, 80));
    }

    void continueAttempt(AsyncAttemptWriter writer, int remainingCount) {
      if (remainingCount > 0) {
        assertThat(writer.tryAppend("1".getBytes(UTF_8))).isTrue();
        appendCount++;
        loop.schedule(
            MILLISECONDS.toNanos(RECORD_GAP_MS), () -> continueAttempt(writer, remainingCount - 1));
        return;
      }
      long startNanos = loop.nanoTime();
      var unused =
          writer
              .prepare(/* close= */ false)
              .thenCompose(prepared -> writer.commit())
              .whenComplete(
                  (committed, error) -> recordCommit(loop.nanoTime() - startNanos, error));
      startAttempt();
    }

    @Override
    public void onChange(StreamChange change) {
      snapshotCount++;
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      failures.add(refusal);
    }
  }

  @BeforeEach
  void startWorkers() {
    cluster.pollCondition(
        "the start", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    for (int i = 0; i < WORKER_COUNT; i++) {
      workers.add(new Worker("worker" + i));
    }
    runForSeconds(10);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
    trace.close();
  }

  @Test
  void anAppendTakesAboutOneFrameEachWayOnAtMostSixteenConnections() {
    cluster.network.resetTraffic();
    appendCount = 0;
    runForSeconds(10);

    long frameCount =
        workers.stream()
            .mapToLong(worker -> cluster.network.getTraffic(worker.host).frameCount())
            .sum();
    assertThat(failures).isEmpty();
    assertThat(commitCount).isGreaterThan(100);
    assertThat((double) frameCount / appendCount).isLessThan(1.25);
    assertThat(maxConnectionCount).isLessThanOrEqualTo(16);
  }

  @Test
  void attemptsAndSubscriptionsFollowElectionsWithinTheLimit() {
    for (int i = 0; i < LEASE_COUNT; i++) {
      SimulatedNode leader = findLeader("lease-" + i);
      leader.cutPower();
      runForSeconds(3);
      leader.start();
      runForSeconds(4);
    }

    assertThat(failures).isEmpty();
    assertThat(workers).allMatch(worker -> worker.snapshotCount >= 2 * LEASE_COUNT);
    assertThat(Duration.ofNanos(maxCommitNanos)).isLessThan(Duration.ofSeconds(1));
    assertThat(maxConnectionCount).isLessThanOrEqualTo(16);
  }

  @Test
  void limitHoldsWhileEveryRequestIsLate() {
    for (Worker worker : workers) {
      for (SimulatedNode node : cluster.nodes) {
        cluster
            .network
            .getLink(node.getHost(), worker.host)
            .setConditions(0, MILLISECONDS.toNanos(400));
      }
    }
    runForSeconds(20);

    assertThat(failures).isEmpty();
    assertThat(maxConnectionCount).isLessThanOrEqualTo(16);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientReturnsToTheLimitSoonAfterABurstOfRefusedCommands(boolean continuesToSend) {
    SimulatedClient machine = cluster.addClient("replayer");
    ClusterChannel channel = machine.openChannel(ChannelOptions.DEFAULT);
    List<Response> responses = new ArrayList<>();
    IntConsumer sendCommit =
        index ->
            machine.loop.execute(
                () -> {
                  AttemptId id = new AttemptId("absent-" + index, "p", new Epoch(1, 1, 1), "w");
                  channel.send(new Command.Commit(id), responses::add);
                });
    IntStream.range(0, BURST_SIZE).forEach(sendCommit);
    cluster.pollCondition("the refusals", () -> responses.size() == BURST_SIZE);
    assertThat(responses).allMatch(Response.Refused.class::isInstance);
    assertThat(cluster.network.getTraffic("replayer").connectionCount()).isGreaterThan(16);

    for (int step = 0; step < 8; step++) {
      if (continuesToSend) {
        sendCommit.accept(BURST_SIZE + step);
      }
      cluster.runFor(Duration.ofMillis(250));
    }

    assertThat(cluster.network.getTraffic("replayer").connectionCount()).isLessThanOrEqualTo(16);
  }

  private SimulatedNode findLeader(String stream) {
    long hash = StreamHash.hashName(stream);
    int shardId =
        cluster.placement.map.getShards().stream()
            .filter(shard -> shard.startHash() <= hash && hash < shard.endHash())
            .findFirst()
            .orElseThrow()
            .id();
    return cluster.nodes.stream()
        .filter(
            node ->
                node.getGroupStatuses().stream()
                    .anyMatch(
                        group ->
                            group.shardId() == shardId && group.role() == GroupStatus.Role.LEADER))
        .findFirst()
        .orElseThrow();
  }

  private void recordCommit(long durationNanos, Throwable error) {
    if (error != null) {
      failures.add(error);
    }
    commitCount++;
    maxCommitNanos = Math.max(maxCommitNanos, durationNanos);
  }

  private void runForSeconds(int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      cluster.runFor(Duration.ofMillis(100));
      for (Worker worker : workers) {
        maxConnectionCount =
            Math.max(maxConnectionCount, cluster.network.getTraffic(worker.host).connectionCount());
      }
    }
  }
}
