package io.epochstream.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.cli.ExternalCommand;
import io.epochstream.cli.Main;
import io.epochstream.server.node.CommandLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LauncherTest {
  @Test
  void runsEachCommandFromTheJarThatImplementsIt(@TempDir Path directory) throws IOException {
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("epochstream");
    Files.copy(Path.of("../bin/epochstream"), launcher);
    Map<String, CommandLine> commands = CommandLines.createCommandLine(new Main()).getSubcommands();
    Set<String> toolNames =
        CommandLines.createCommandLine(new ToolsMain()).getSubcommands().keySet();
    assertThat(commands.keySet()).containsAll(toolNames);

    for (Map.Entry<String, CommandLine> command : commands.entrySet()) {
      String name = command.getKey();
      Object implementation = command.getValue().getCommand();
      String expectedJar =
          implementation instanceof ExternalCommand
              ? "/epochstream-" + (toolNames.contains(name) ? "tools" : name) + ".jar"
              : "/epochstream.jar";
      ProcessBuilder builder = new ProcessBuilder("bash", launcher.toString(), name);
      builder.environment().put("JAVACMD", "echo");
      assertThat(builder.start().getInputStream()).asString(UTF_8).contains(expectedJar);
    }
  }
}
