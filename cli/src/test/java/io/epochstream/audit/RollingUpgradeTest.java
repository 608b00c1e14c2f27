package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades node processes of the previous release under load, and rolls them back. */
class RollingUpgradeTest {
  private PreviousRelease previousRelease;

  @BeforeEach
  void buildPreviousRelease() throws Exception {
    previousRelease = PreviousRelease.build();
  }

  @Test
  void upgradesRollsBackAndFinalizesWithoutAFailedRequest(@TempDir Path directory)
      throws Exception {
    try (AuditCluster cluster = startPreviousRelease(directory);
        UnretriedLoad load = new UnretriedLoad(cluster.getUrls(), ClientSecurity.NONE)) {
      CheckedLoad checkedLoad = new CheckedLoad(cluster);
      FeatureSamples samples = new FeatureSamples(cluster);
      Runnable check =
          () -> {
            load.awaitProgress();
            samples.writeAndVerify();
          };
      List<NodeProcess> nodes = cluster.getNodes();
      check.run();

      nodes.forEach(node -> restartNode(node, node.getCommand(), check));
      assertThat(runCommand(cluster, 0, "status"))
          .contains("Feature level: 2; once all nodes are upgraded")
          .containsPattern("(?m)^3 .* 1-3$");

      nodes.forEach(node -> restartNode(node, previousRelease.createNodeCommand(node), check));
      nodes.subList(0, 2).forEach(node -> restartNode(node, node.getCommand(), check));
      NodeProcess lastNode = nodes.get(2);
      String lastNodePattern = "node \\d at " + lastNode.getInfo().address() + "\\.";
      assertThat(runCommand(cluster, 1, "upgrade", "finalize"))
          .containsPattern("do not support feature level 3: " + lastNodePattern);

      lastNode.stop();
      assertThat(runCommand(cluster, 1, "upgrade", "finalize"))
          .containsPattern("do not answer: " + lastNodePattern);
      restartNode(lastNode, lastNode.getCommand(), check);
      for (int count = 0; count < 2; count++) {
        assertThat(runCommand(cluster, 0, "upgrade", "finalize")).contains("at feature level 3");
      }
      assertThat(runCommand(cluster, 0, "status")).containsPattern("(?m)^Feature level: 3$");
      check.run();

      lastNode.stop();
      Map<Path, String> files = describeFiles(lastNode);
      assertPreviousReleaseIsRefused(lastNode);
      assertThat(describeFiles(lastNode)).isEqualTo(files);
      AuditCluster.eraseDisk(lastNode);
      assertPreviousReleaseIsRefused(lastNode);
      restartNode(lastNode, lastNode.getCommand(), check);

      load.stopAndVerify();
      checkedLoad.stopAndVerify();
    }
  }

  /** Returns a cluster with a backup and tiering, all of whose files the previous release wrote. */
  private AuditCluster startPreviousRelease(Path directory) throws Exception {
    Path objectDirectory = Files.createDirectory(directory.resolve("objects"));
    AuditCluster cluster =
        new AuditCluster(
            directory,
            3,
            AuditCluster.COMPRESSION_OPTION,
            "--object-store=" + objectDirectory.toUri(),
            "--offload-after-ms=10000");
    for (NodeProcess node : cluster.getNodes()) {
      AuditCluster.eraseDisk(node);
    }
    MoreFiles.deleteDirectoryContents(objectDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    previousRelease.initializeCluster(cluster.getNodes().get(0));
    cluster.getNodes().forEach(node -> node.startWith(previousRelease.createNodeCommand(node)));
    cluster.getNodes().forEach(LocalCluster::waitUntilReady);
    return cluster;
  }

  private static void restartNode(NodeProcess node, List<String> command, Runnable check) {
    node.stop();
    node.startWith(command);
    LocalCluster.waitUntilReady(node);
    check.run();
  }

  private void assertPreviousReleaseIsRefused(NodeProcess node) throws Exception {
    node.startWith(previousRelease.createNodeCommand(node));
    assertThat(node.getProcess().waitFor(HttpApi.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    assertThat(node.getProcess().exitValue()).isEqualTo(1);
    assertThat(Files.readAllLines(node.getLogFile()))
        .last()
        .asString()
        .contains("the cluster requires feature level 3, but this node supports only 1");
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
