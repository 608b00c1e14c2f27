package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.epochstream.cli.Main;
import io.epochstream.server.node.CommandLines;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades and rolls back node processes under load. The old release is this one with {@link
 * #OLD_RELEASE_OPTION}, with which a node halts at a log entry or a shard row of the new level.
 */
class RollingUpgradeTest {
  private static final String OLD_RELEASE_OPTION = "--max-feature-level=1";
  private static final String STREAM = "savepoint";

  /** Withdraws the second of two records, with a command and rows that level 1 lacks. */
  private static final Map<String, Object> ROLLBACK_FIELDS =
      Map.of("sequence", 2, "sequences", List.of(1, 2));

  @Test
  void upgradesRollsBackAndFinalizesWithoutAFailedRequest(@TempDir Path directory)
      throws Exception {
    try (AuditCluster cluster = new AuditCluster(directory, 3, OLD_RELEASE_OPTION);
        UnretriedLoad load = new UnretriedLoad(cluster.getUrls(), ClientSecurity.NONE)) {
      CheckedLoad checkedLoad = new CheckedLoad(cluster);
      List<NodeProcess> nodes = cluster.getNodes();
      load.awaitProgress();

      nodes.forEach(node -> upgradeNode(node, load));
      assertThat(runCommand(cluster, 0, "status"))
          .contains("Feature level: 1; once all nodes are upgraded")
          .containsPattern("(?m)^3 .* 1-2$");

      AttemptClient attempt = cluster.createAttempt(STREAM, 1, 1).stageRecords("kept", "withdrawn");
      assertThat(attempt.send("rollback", ROLLBACK_FIELDS).body())
          .contains("SAVEPOINTS requires feature level 2, but the cluster is at level 1");

      for (NodeProcess node : nodes) {
        restartNode(node, node.getCommand(), load);
      }
      upgradeNode(nodes.get(0), load);
      upgradeNode(nodes.get(1), load);
      assertThat(runCommand(cluster, 1, "upgrade", "finalize"))
          .contains("do not support feature level 2: node 3 at");

      NodeProcess lastNode = nodes.get(2);
      lastNode.stop();
      assertThat(runCommand(cluster, 1, "upgrade", "finalize"))
          .contains("do not answer: node 3 at");
      upgradeNode(lastNode, load);
      for (int count = 0; count < 2; count++) {
        assertThat(runCommand(cluster, 0, "upgrade", "finalize")).contains("at feature level 2");
      }
      attempt.send("rollback", ROLLBACK_FIELDS).requireSuccess();
      attempt.prepare(3).requireSuccess();
      attempt.commit().requireSuccess();
      assertThat(runCommand(cluster, 0, "status")).containsPattern("(?m)^Feature level: 2$");
      load.awaitProgress();

      lastNode.stop();
      Map<Path, String> files = describeFiles(lastNode);
      assertOldReleaseIsRefused(lastNode);
      assertThat(describeFiles(lastNode)).isEqualTo(files);
      AuditCluster.eraseDisk(lastNode);
      assertOldReleaseIsRefused(lastNode);
      upgradeNode(lastNode, load);

      assertThat(cluster.getApi().readRecords(STREAM)).containsExactly("kept");
      load.stopAndVerify();
      checkedLoad.stopAndVerify();
    }
  }

  private static void upgradeNode(NodeProcess node, UnretriedLoad load) {
    List<String> command = new ArrayList<>(node.getCommand());
    assertThat(command.remove(OLD_RELEASE_OPTION)).isTrue();
    restartNode(node, command, load);
  }

  private static void restartNode(NodeProcess node, List<String> command, UnretriedLoad load) {
    node.stop();
    node.startWith(command);
    LocalCluster.waitUntilReady(node);
    load.awaitProgress();
  }

  private static void assertOldReleaseIsRefused(NodeProcess node) throws Exception {
    node.start();
    assertThat(node.getProcess().waitFor(HttpApi.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    assertThat(node.getProcess().exitValue()).isEqualTo(1);
    assertThat(Files.readAllLines(node.getLogFile()))
        .last()
        .asString()
        .contains("the cluster requires feature level 2, but this node supports only 1");
  }

  /** Returns the modification time of each path in the data directory, and each file's hash. */
  private static Map<Path, String> describeFiles(NodeProcess node) throws IOException {
    Map<Path, String> descriptions = new TreeMap<>();
    for (Path path : AuditCluster.listPaths(node.getDataDirectory())) {
      Object hash =
          Files.isRegularFile(path) ? MoreFiles.asByteSource(path).hash(Hashing.crc32c()) : "";
      descriptions.put(path, Files.getLastModifiedTime(path) + " " + hash);
    }
    return descriptions;
  }

  private static String runCommand(AuditCluster cluster, int expectedExitCode, String... words) {
    List<String> arguments = new ArrayList<>(List.of("cluster"));
    arguments.addAll(List.of(words));
    arguments.add("--url=" + cluster.getUrls().get(0));
    StringWriter output = new StringWriter();
    int exitCode =
        CommandLines.createCommandLine(new Main())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
