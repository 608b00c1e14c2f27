package io.epochstream.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.server.node.CommandLines;
import io.epochstream.testkit.history.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoCommandTest {
  private static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        CommandLines.createCommandLine(new ToolsMain())
            .setOut(writer)
            .setErr(writer)
            .execute(arguments);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }

  @Test
  void playsEverySceneAndRecordsAHistoryThatPassesTheCheck(@TempDir Path directory) {
    List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();

    String output =
        runCommand(
            0, "demo", "--duration=10", "--visibility-limit-ms=60000", "--history=" + directory);

    assertThat(output)
        .containsSubsequence(
            "http://127.0.0.1:",
            "/#stream=chat/demo",
            "The best",
            "[withdrawn]",
            "Take the direct flight on Friday at 9:40. [committed 7-14]",
            "refused: FENCED",
            "[2, 2, 1]",
            "kill -9",
            "[end of stream at offset 48]",
            "0 violations",
            "PASSED")
        .doesNotContain("unchecked", "\033");
    assertThat(ProcessHandle.current().children()).isSubsetOf(earlierChildren);
    assertThat(output).contains(runCommand(0, "check", directory.toString()));
  }

  @Test
  void checkFailsOnABrokenPromiseAndOnAnUnreadableHistory(@TempDir Path directory)
      throws IOException {
    assertThat(runCommand(1, "check", directory.resolve("absent").toString()))
        .startsWith("error: ")
        .contains("HISTORY_DIR", "does not exist");

    History history = History.record(() -> 0, directory, 0, 1);
    history.startReader("chat\033[2J", false, 0).onEnd(0);
    assertThat(runCommand(1, "check", directory.toString())).contains("the file is truncated");

    history.finish();
    assertThat(runCommand(1, "check", directory.toString()))
        .containsPattern("BROKEN +CLOSE")
        .doesNotContain("\033");
  }

  @Test
  void rejectsANonPositiveDuration() {
    assertThat(runCommand(1, "demo", "--duration=0")).contains("--duration must be positive: 0");
  }
}
