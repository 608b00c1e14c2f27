package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevCommandTest {
  @Test
  void killedCommandLeavesNoNode(@TempDir Path directory) throws IOException {
    Process command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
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

      command.destroyForcibly();

      await().atMost(Duration.ofMinutes(1)).until(() -> !isRunning(nodes.get(0)));
    } finally {
      command.destroyForcibly();
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** A process that has exited but is not reaped counts as alive, and has no command. */
  private static boolean isRunning(ProcessHandle process) {
    return process.info().command().isPresent();
  }
}
