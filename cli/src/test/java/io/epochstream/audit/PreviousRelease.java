package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.epochstream.cli.Main;
import io.epochstream.server.node.ChildNode;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The jar of the previous release, which {@code bin/build-previous-release} builds. */
record PreviousRelease(String jarPath) {
  private static final int MISSING_COMMIT_EXIT_CODE = 3;

  static PreviousRelease build() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("../bin/build-previous-release")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assumeFalse(
        process.waitFor() == MISSING_COMMIT_EXIT_CODE,
        "the git history lacks the previous release");
    assertThat(process.exitValue()).as("the exit code of the build").isZero();
    return new PreviousRelease(output);
  }

  /** Returns the command of {@code node} with this release's class path. */
  List<String> createNodeCommand(NodeProcess node) {
    List<String> command = new ArrayList<>(node.getCommand());
    int optionIndex = command.indexOf("-cp");
    command.set(optionIndex + 1, jarPath);
    command.set(optionIndex + 2, ChildNode.class.getName());
    return command;
  }

  /** Runs {@code cluster init} on the data directory of {@code node}. */
  void initializeCluster(NodeProcess node) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                node.getCommand().get(0),
                "-cp",
                jarPath,
                Main.class.getName(),
                "cluster",
                "init",
                "--data-dir=" + node.getDataDirectory())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
