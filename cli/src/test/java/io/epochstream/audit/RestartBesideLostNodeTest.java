package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testsupport.BootWitnessFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three node processes is lost permanently, and no operator intervenes. */
class RestartBesideLostNodeTest {
  private static final int TASKS_PER_PHASE = 3;

  @Test
  void servesAfterSigkillSigtermAndAnOldDisk(@TempDir Path directory) throws Exception {
    try (AuditCluster cluster = new AuditCluster(directory, 3);
        StreamLoad load = new StreamLoad(cluster.getApi(), "audit/0")) {
      NodeProcess first = cluster.getNodes().get(1);
      NodeProcess second = cluster.getNodes().get(2);
      cluster.backUpDisk(first);
      load.startHttpWorkflow("workflow");
      AuditCluster.eraseDisk(cluster.getNodes().get(0));
      StreamLoad.awaitProgress(List.of(load), TASKS_PER_PHASE);

      first.kill();
      startAndAwaitProgress(first, load);
      AuditCluster.rollBackDisk(first);
      startAndAwaitProgress(first, load);
      second.stop();
      BootWitnessFiles.deleteWitnesses(directory);
      startAndAwaitProgress(second, load);

      await()
          .atMost(HttpApi.TIMEOUT)
          .until(() -> cluster.getApi().get("/v1/cluster").getField("controller").isObject());
      load.endStream();
      assertThat(load.checkTranscript()).isPositive();
    }
  }

  private static void startAndAwaitProgress(NodeProcess node, StreamLoad load) throws Exception {
    node.start();
    LocalCluster.waitUntilReady(node);
    StreamLoad.awaitProgress(List.of(load), TASKS_PER_PHASE);
  }
}
