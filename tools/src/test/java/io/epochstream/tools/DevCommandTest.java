package io.epochstream.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.epochstream.bench.measure.Json;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.server.node.RestoreRequest;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DevCommandTest {
  @Test
  void nodeRunsWithoutTheToolsAndExitsWithItsKilledCommand(@TempDir Path directory)
      throws IOException {
    Process command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ToolsMain.class.getName(),
                "dev",
                "--nodes=1",
                "--port=0",
                "--data-dir=" + directory)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("dev.log").toFile())
            .start();
    List<ProcessHandle> nodes = new ArrayList<>();
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.exists(directory.resolve("cluster.json")));
      nodes.addAll(command.children().toList());
      assertThat(nodes).hasSize(1).allMatch(DevCommandTest::isRunning);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.exists(directory.resolve("objects/cluster.json")));
      try (URLClassLoader loader = createNodeClassLoader(directory.resolve("cluster.json"))) {
        assertThat(loader.findResource("logback.xml")).isNotNull();
        assertThat(List.of("io/epochstream/testkit/", "io/epochstream/bench/"))
            .allMatch(name -> loader.findResource(name) == null);
      }

      command.destroyForcibly();

      await().atMost(Duration.ofMinutes(1)).until(() -> !isRunning(nodes.get(0)));
    } finally {
      command.destroyForcibly();
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--nodes=0, --nodes is 0",
    "--machines=5, --machines is 5",
    "--replication-factor=5, --replication-factor is 5",
    "--nodes=1 -- --io-threads=-1, --io-threads is -1"
  })
  void namesTheOptionOfAnInvalidValue(
      String arguments, String expectedMessage, @TempDir Path directory) {
    List<String> allArguments = new ArrayList<>(List.of("--port=0", "--data-dir=" + directory));
    allArguments.addAll(Splitter.on(' ').splitToList(arguments));
    StringWriter output = new StringWriter();

    int exitCode =
        CommandLines.createCommandLine(new DevCommand())
            .setErr(new PrintWriter(output, true))
            .execute(allArguments.toArray(String[]::new));

    assertThat(exitCode).isEqualTo(1);
    assertThat(output.toString()).contains(expectedMessage);
  }

  @Test
  void refusesACopiedDirectoryUntilItIsMarked(@TempDir Path directory) throws IOException {
    EmbeddedCluster.start(directory, 1).close();
    assertThat(runWithOtherPort(directory)).contains("holds a cluster with --nodes 1");

    Path node = directory.resolve("node-1");
    Files.setLastModifiedTime(node.resolve("inode"), FileTime.fromMillis(0));
    assertThat(runWithOtherPort(directory))
        .contains("is a copy", "epochstream cluster restore --data-dir");

    RestoreRequest.markDirectory(node, RestorePlan.Kind.BACKUP, List.of(), List.of());
    assertThat(runWithOtherPort(directory)).contains("holds a cluster with --nodes 1");
  }

  /** Returns the error. The port differs from the stored one, so that no node starts. */
  private static String runWithOtherPort(Path directory) {
    StringWriter output = new StringWriter();
    int exitCode =
        CommandLines.createCommandLine(new DevCommand())
            .setErr(new PrintWriter(output, true))
            .execute("--nodes=1", "--port=1", "--data-dir=" + directory);
    assertThat(exitCode).isEqualTo(1);
    return output.toString();
  }

  private static URLClassLoader createNodeClassLoader(Path clusterFile) throws IOException {
    List<String> command =
        Json.MAPPER
            .readTree(clusterFile.toFile())
            .findPath("command")
            .valueStream()
            .map(JsonNode::asText)
            .toList();
    List<URL> urls = new ArrayList<>();
    for (String entry :
        Splitter.on(File.pathSeparator).split(command.get(command.indexOf("-cp") + 1))) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new));
  }

  /** A process that has exited but is not reaped counts as alive, and has no command. */
  private static boolean isRunning(ProcessHandle process) {
    return process.info().command().isPresent();
  }
}
