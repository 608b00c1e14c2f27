package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records Java and HTTP clients while nodes fail, join and drain, and shards split and move. The
 * load fills and reclaims log and record segments. {@code audit.seed} chooses the faults, and
 * {@code audit.streamMemoryBytes} can be lowered to cause overload refusals. It takes several
 * minutes.
 */
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class TopologyFaultsTest {
  private static final int STREAM_COUNT = Integer.getInteger("audit.streams", 8);
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(8);

  private enum FaultType {
    PAUSE,
    ISOLATION,
    OUTBOUND_PARTITION,
    SLOW_DISK,
    POWER_LOSS,
    INTERRUPTED_RECOVERY,
    GRACEFUL_RESTART,
    CLOCK_STEP,
    TOTAL_POWER_LOSS
  }

  private final Random random = new Random(Long.getLong("audit.seed", 1));
  private final List<StreamLoad> loads = new ArrayList<>();
  private final FrameLoad frameLoad = new FrameLoad();
  private final List<FaultType> remainingFaults = new ArrayList<>();
  private AuditCluster cluster;
  private JavaWorkers workers;
  private IdleAttempts idleAttempts;
  private int bulkStreamCount;

  @BeforeEach
  void startLoad(@TempDir Path directory) throws IOException {
    cluster =
        new AuditCluster(
            directory,
            3,
            "--io-threads=1",
            "--repair-delay-seconds=" + REPAIR_DELAY.toSeconds(),
            "--outage-log-bytes=0",
            "--checkpoint-bytes=" + (1 << 20),
            "--split-bytes=" + (16 << 20),
            "--stream-memory-bytes=" + Integer.getInteger("audit.streamMemoryBytes", 64 << 20));
    cluster.getUrls().forEach(frameLoad::addNode);
    workers = new JavaWorkers(cluster.getUrls());
    idleAttempts = new IdleAttempts(cluster.getApi());
    for (int index = 0; index < STREAM_COUNT; index++) {
      StreamLoad load = new StreamLoad(cluster.getApi(), "audit/%03d".formatted(index));
      load.startJavaClients(workers);
      if (index < 2) {
        load.startHttpWorkflow("workflow");
      }
      loads.add(load);
    }
  }

  @AfterEach
  void stopLoad() {
    loads.forEach(StreamLoad::close);
    frameLoad.close();
    workers.close();
    cluster.close();
  }

  @Test
  void keepsEveryPromiseWhileShardsSplitAndMove() throws Exception {
    awaitProgress();
    NodeProcess restoredNode = cluster.getNodes().get(random.nextInt(3));
    cluster.backUpDisk(restoredNode);
    injectFaults(3);
    for (String machine : List.of("added-1", "added-2")) {
      frameLoad.addNode(cluster.addNode(machine).getUrl());
      injectFaults(3);
    }
    // The node returns during its repair, with a disk from before all splits and moves.
    Fault outage = cluster.pauseNodes(List.of(restoredNode));
    AuditCluster.rollBackDisk(restoredNode);
    Thread.sleep(REPAIR_DELAY.toMillis() + random.nextInt(5000));
    endFault(outage);
    awaitSettledCluster();
    cluster
        .getApi()
        .send("POST", "/v1/cluster/drain?node=" + (1 + random.nextInt(3)), "")
        .requireSuccess();
    injectFaults(3);
    awaitSettledCluster();
    assertThat(cluster.getApi().get("/v1/cluster").getField("shards").size())
        .isGreaterThanOrEqualTo(10);

    idleAttempts.commitAttempts();
    for (StreamLoad load : loads) {
      load.endStream();
    }
    checkTranscripts();
    // Only leaders answer reads, so each node is stopped once to read other replicas.
    for (NodeProcess node : cluster.getNodes()) {
      outage = cluster.pauseNodes(List.of(node));
      node.kill();
      checkTranscripts();
      outage.close();
      LocalCluster.waitUntilReady(node);
    }
    assertThat(cluster.getInjector().getCrashes()).isEmpty();
    assertThat(cluster.searchDisks(AuditCluster.REFUSED_PAYLOAD).entrySet())
        .filteredOn(payload -> payload.getCount() > 1)
        .isEmpty();
  }

  private void checkTranscripts() {
    int recordCount = loads.stream().mapToInt(StreamLoad::checkTranscript).sum();
    idleAttempts.assertAllCommitted();
    System.out.printf(
        "Checked %d committed records and %d listings on %d shards%n",
        recordCount,
        loads.stream().mapToInt(load -> load.getTranscript().listings.size()).sum(),
        cluster.getApi().get("/v1/cluster").getField("shards").size());
  }

  private void injectFaults(int faultCount) throws Exception {
    for (int index = 0; index < faultCount; index++) {
      if (remainingFaults.isEmpty()) {
        Collections.addAll(remainingFaults, FaultType.values());
        Collections.shuffle(remainingFaults, random);
      }
      FaultType type = remainingFaults.remove(0);
      NodeProcess node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
      System.out.printf("%s %s on node %d%n", Instant.now(), type, node.getInfo().id());
      replaceBulkStream();
      Fault fault = startFault(type, node);
      Thread.sleep(500L + random.nextInt(4000));
      endFault(fault);
    }
  }

  private void endFault(Fault fault) throws Exception {
    fault.close();
    cluster.getNodes().forEach(LocalCluster::waitUntilReady);
    idleAttempts.assertAllListed();
    awaitProgress();
    assertThat(cluster.getInjector().getCrashes()).isEmpty();
  }

  /** Most bytes of each record segment get deleted, so the store relocates the checked records. */
  private void replaceBulkStream() {
    byte[] bytes = new byte[768 << 10];
    random.nextBytes(bytes);
    String record = '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    String path = "/v1/stream/bulk/" + bulkStreamCount;
    cluster.getApi().send("PUT", path, "").requireSuccess();
    for (int index = 0; index < 24; index++) {
      cluster.getApi().send(HttpApi.TIMEOUT, "POST", path, record).requireSuccess();
    }
    cluster.getApi().deleteStream("bulk/" + (bulkStreamCount - 1));
    bulkStreamCount++;
  }

  private Fault startFault(FaultType type, NodeProcess node) throws Exception {
    FaultInjector injector = cluster.getInjector();
    List<String> machine = List.of(node.getInfo().machine());
    return switch (type) {
      case PAUSE -> injector.pauseMachines(machine);
      case ISOLATION -> injector.partitionMachines(machine, /* dropsInbound= */ true);
      case OUTBOUND_PARTITION -> injector.partitionMachines(machine, /* dropsInbound= */ false);
      case SLOW_DISK -> injector.slowDisks(machine, Duration.ofMillis(700));
      case POWER_LOSS -> injector.cutPower(machine, /* erasesDisks= */ false);
      case INTERRUPTED_RECOVERY -> {
        injector.cutPower(machine, /* erasesDisks= */ true).close();
        new HttpApi(List.of(node.getUrl())).get("/v1/node").requireSuccess();
        Thread.sleep(random.nextInt(2000));
        yield random.nextBoolean()
            ? injector.cutPower(machine, /* erasesDisks= */ false)
            : injector.partitionMachines(machine, /* dropsInbound= */ true);
      }
      case CLOCK_STEP -> injector.stepClocks(machine, Duration.ofHours(2).toMillis());
      case GRACEFUL_RESTART ->
          () -> {
            injector.restartMachine(machine.get(0));
            injector.waitUntilReady(machine.get(0));
          };
      case TOTAL_POWER_LOSS -> injector.cutPower(injector.getMachines(), /* erasesDisks= */ false);
    };
  }

  private void awaitProgress() throws Exception {
    StreamLoad.awaitProgress(loads, 8);
  }

  private void awaitSettledCluster() {
    await()
        .atMost(HttpApi.TIMEOUT)
        .pollDelay(Duration.ofSeconds(1))
        .until(() -> cluster.getApi().get("/v1/cluster").getField("settled").asBoolean());
  }
}
