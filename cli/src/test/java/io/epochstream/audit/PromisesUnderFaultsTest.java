package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records HTTP clients while node processes fail, then checks the transcripts. The system property
 * {@code audit.replicas} sets the node count and replication factor. Each fault affects the largest
 * minority of the nodes.
 */
class PromisesUnderFaultsTest {
  private static final int REPLICA_COUNT = Integer.getInteger("audit.replicas", 3);
  private static final int MINORITY_SIZE = REPLICA_COUNT / 2;
  private static final int STREAM_COUNT = Integer.getInteger("audit.streams", 8);
  private static final int TASKS_PER_PHASE = Integer.getInteger("audit.tasksPerPhase", 6);
  private static final Duration STALE_MAJORITY_DURATION = Duration.ofMillis(2500);

  private final List<StreamLoad> loads = new ArrayList<>();

  @AfterEach
  void stopLoad() {
    loads.forEach(StreamLoad::close);
  }

  @Test
  void keepsEveryPromiseWhileNodesAreKilledPausedIsolatedErasedAndRolledBack(
      @TempDir Path directory) throws Exception {
    try (AuditCluster cluster =
        new AuditCluster(
            directory, REPLICA_COUNT, "--outage-log-bytes=0", "--checkpoint-bytes=65536")) {
      for (int index = 0; index < STREAM_COUNT; index++) {
        StreamLoad load = new StreamLoad(cluster.getApi(), "audit/" + index);
        load.startHttpWorkflow("workflow");
        load.startHttpWorkflow("child");
        loads.add(load);
      }
      awaitProgress();

      Fault pause = cluster.pauseNodes(selectMinority(cluster));
      awaitProgress();
      pause.close();
      awaitProgress();

      Fault partition = cluster.isolateNodes(selectMinority(cluster));
      awaitProgress();
      partition.close();
      awaitProgress();

      for (NodeProcess node : selectMinority(cluster)) {
        AuditCluster.eraseDisk(node);
      }
      awaitProgress();
      cluster.startDeadNodes();

      formStaleMajority(cluster);
      awaitProgress();

      assertThat(cluster.getNodes()).allMatch(NodeProcess::isAlive);
      cluster.killAllNodes();
      cluster.startDeadNodes();
      awaitProgress();

      checkTranscripts();
      // A deposed leader may log a write that it can never commit. No majority may hold one.
      assertThat(cluster.searchDisks(AuditCluster.REFUSED_PAYLOAD).entrySet())
          .filteredOn(payload -> payload.getCount() > MINORITY_SIZE)
          .isEmpty();
    }
  }

  /**
   * Commits on a bare majority, rolls back all of it but one node, and pauses that node. The
   * reachable nodes then form a majority that lacks acknowledged writes, and must not serve.
   */
  private void formStaleMajority(AuditCluster cluster) throws Exception {
    List<NodeProcess> nodes = listNodesLeaderFirst(cluster);
    List<NodeProcess> staleNodes = nodes.subList(0, REPLICA_COUNT - 1);
    List<NodeProcess> rolledBackNodes = staleNodes.subList(0, MINORITY_SIZE);
    NodeProcess currentNode = Iterables.getLast(nodes);
    for (NodeProcess node : rolledBackNodes) {
      cluster.backUpDisk(node);
    }
    staleNodes.stream().skip(MINORITY_SIZE).forEach(NodeProcess::kill);
    awaitProgress();

    Fault pause = cluster.pauseNodes(List.of(currentNode));
    for (NodeProcess node : rolledBackNodes) {
      AuditCluster.rollBackDisk(node);
    }
    staleNodes.forEach(NodeProcess::start);
    for (NodeProcess node : staleNodes) {
      new HttpApi(List.of(node.getUrl())).get("/v1/node").requireSuccess();
    }
    Thread.sleep(STALE_MAJORITY_DURATION.toMillis());
    pause.close();
    nodes.forEach(LocalCluster::waitUntilReady);
  }

  private void checkTranscripts() throws Exception {
    for (StreamLoad load : loads) {
      load.endStream();
    }
    Multiset<String> results = HashMultiset.create();
    int recordCount = 0;
    for (StreamLoad load : loads) {
      load.getTranscript().exchanges.forEach(exchange -> results.add(exchange.result()));
      recordCount += load.checkTranscript();
    }
    System.out.printf("Checked %d committed records and the replies %s%n", recordCount, results);
    assertThat(results.elementSet())
        .contains("409 FENCED", "409 IN_DOUBT", "409 STREAM_CLOSED")
        .allMatch(result -> result.equals(Reply.OK) || result.startsWith("409 "));
  }

  private List<NodeProcess> selectMinority(AuditCluster cluster) {
    return listNodesLeaderFirst(cluster).subList(0, MINORITY_SIZE);
  }

  private List<NodeProcess> listNodesLeaderFirst(AuditCluster cluster) {
    assertThat(cluster.getNodes()).allMatch(NodeProcess::isAlive);
    return Stream.concat(
            Stream.of(cluster.findLeader(loads.get(0).getStream())), cluster.getNodes().stream())
        .distinct()
        .toList();
  }

  private void awaitProgress() throws Exception {
    StreamLoad.awaitProgress(loads, TASKS_PER_PHASE);
  }
}
