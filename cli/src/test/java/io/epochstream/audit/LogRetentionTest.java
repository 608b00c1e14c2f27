package io.epochstream.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fills write batches and log segments with packed records, so that nodes release their log
 * continuously.
 */
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class LogRetentionTest {
  private static final String SNAPSHOT_MESSAGE = "installs a snapshot";
  private static final long CHECKPOINT_BYTES = 1 << 20;
  private static final long OUTAGE_LOG_BYTES = 256 << 20;

  /** Above the log of a cluster without an outage, and below {@link #OUTAGE_LOG_BYTES}. */
  private static final long EXTENDED_LOG_BYTES = 24 << 20;

  private final List<StreamLoad> loads = new ArrayList<>();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private FutureTask<Integer> similarRecords;
  private AuditCluster cluster;
  private JavaWorkers workers;
  @TempDir Path directory;

  private void startLoad(long outageLogBytes) throws Exception {
    cluster =
        new AuditCluster(
            directory,
            3,
            "--io-threads=1",
            AuditCluster.COMPRESSION_OPTION,
            "--checkpoint-bytes=" + CHECKPOINT_BYTES,
            "--outage-log-bytes=" + outageLogBytes,
            "--stream-memory-bytes=" + (16 << 20));
    workers = new JavaWorkers(cluster.getUrls());
    for (int index = 0; index < 4; index++) {
      StreamLoad load = new StreamLoad(cluster.getApi(), "retention/" + index);
      load.startLongAttempts(workers);
      loads.add(load);
    }
    similarRecords =
        new FutureTask<>(
            () -> new SimilarRecords(cluster.getApi(), "similar").runUntil(isStopped::get));
    new Thread(similarRecords, "audit-similar-records").start();
  }

  @AfterEach
  void stopLoad() {
    similarRecords.cancel(true);
    loads.forEach(StreamLoad::close);
    workers.close();
    cluster.close();
  }

  @Test
  void checkpointsOfBusyShardsSurvivePowerLossOnAllNodes() throws Exception {
    startLoad(0);
    StreamLoad.awaitProgress(loads, 10);
    for (int round = 0; round < 6; round++) {
      cluster.killAllNodes();
      cluster.startDeadNodes();
      StreamLoad.awaitProgress(loads, 20);
    }
    checkTranscripts();
  }

  /** A busy shard may hold three times the retained log, which is four checkpoints. */
  @Test
  void quietShardsDoNotHoldTheLog() throws Exception {
    startLoad(0);
    for (int round = 0; round < 30; round++) {
      StreamLoad.awaitProgress(loads, 1);
      assertThat(measureLogBytes()).isLessThan(EXTENDED_LOG_BYTES);
    }
  }

  @Test
  void outageExtendsTheLogUpToItsLimitAndOnlyForAWhile() throws Exception {
    startLoad(OUTAGE_LOG_BYTES);
    StreamLoad.awaitProgress(loads, 10);
    long snapshotCount = cluster.countLogLines(SNAPSHOT_MESSAGE);
    NodeProcess failingNode = cluster.getNodes().get(2);
    failingNode.kill();
    await()
        .atMost(HttpApi.TIMEOUT)
        .until(this::measureLogBytes, bytes -> bytes > EXTENDED_LOG_BYTES);
    cluster.startDeadNodes();
    assertThat(cluster.countLogLines(SNAPSHOT_MESSAGE)).isEqualTo(snapshotCount);

    failingNode.kill();
    StreamLoad.awaitProgress(loads, 20);
    File missedSegment = Collections.max(listLogSegments());
    while (missedSegment.exists()) {
      StreamLoad.awaitProgress(loads, 10);
      assertThat(measureLogBytes()).isLessThan(OUTAGE_LOG_BYTES + 16 * CHECKPOINT_BYTES);
    }
    cluster.startDeadNodes();
    assertThat(cluster.countLogLines(SNAPSHOT_MESSAGE)).isGreaterThan(snapshotCount);

    checkTranscripts();
    await()
        .atMost(HttpApi.TIMEOUT)
        .until(this::measureLogBytes, bytes -> bytes < 8 * CHECKPOINT_BYTES);
  }

  private void checkTranscripts() throws Exception {
    isStopped.set(true);
    assertThat(similarRecords.get()).isPositive();
    for (StreamLoad load : loads) {
      load.endStream();
    }
    // Only leaders answer reads, so each node is stopped once to read other replicas.
    for (NodeProcess node : cluster.getNodes()) {
      Fault pause = cluster.pauseNodes(List.of(node));
      loads.forEach(StreamLoad::checkTranscript);
      pause.close();
      // A long pause suspends the node, and its reinstatement needs both other nodes.
      await()
          .atMost(HttpApi.TIMEOUT)
          .until(() -> cluster.getApi().get("/v1/cluster").getField("settled").asBoolean());
    }
  }

  /** Uses the positions in the file names, because a reused file can be longer than its segment. */
  private long measureLogBytes() {
    LongSummaryStatistics positions =
        listLogSegments().stream()
            .mapToLong(file -> Long.parseLong(file.getName().replace(".wal", "")))
            .summaryStatistics();
    return positions.getMax() - positions.getMin();
  }

  private List<File> listLogSegments() {
    File[] segments =
        cluster
            .getNodes()
            .get(0)
            .getDataDirectory()
            .toFile()
            .listFiles((parent, name) -> name.endsWith(".wal"));
    return List.of(requireNonNull(segments));
  }
}
