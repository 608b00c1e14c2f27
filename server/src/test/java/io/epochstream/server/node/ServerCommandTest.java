package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerCommandTest {
  @TempDir Path directory;

  private static ServerOptions resolveOptions(Map<String, String> environment, String... arguments)
      throws IOException {
    ServerCommand command = new ServerCommand();
    CommandLines.createCommandLine(command).parseArgs(arguments);
    return command.resolveOptions(environment);
  }

  @Test
  void prefersCommandLineToEnvironmentToFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.toml"),
            "\uFEFFport = 1\r\nzone = \"file\"\r\ncompression = false\r\njoin = [\"a:1\", \"b\"]\r\n");
    ServerOptions options =
        resolveOptions(
            Map.of("EPOCHSTREAM_PORT", "2", "EPOCHSTREAM_ZONE", "variable"),
            "--config=" + file,
            "--port=3");
    assertThat(options.port).isEqualTo(3);
    assertThat(options.zone).isEqualTo("variable");
    assertThat(options.compression).isFalse();
    assertThat(options.seeds).map(Object::toString).containsExactly("a:1", "b:4437");
  }

  @Test
  void advertisesTheListeningPortByDefault() throws IOException {
    assertThat(resolveOptions(Map.of(), "--advertise=a", "--port=1").getAdvertisedAddress())
        .hasToString("a:1");
  }

  @Test
  void namesMistypedSettings() throws IOException {
    Path file = Files.writeString(directory.resolve("node.toml"), "prot = 1");
    assertThatThrownBy(() -> resolveOptions(Map.of(), "--config=" + file))
        .hasMessageContaining("'prot'");
    assertThatThrownBy(() -> resolveOptions(Map.of("EPOCHSTREAM_PROT", "1")))
        .hasMessageContaining("EPOCHSTREAM_PROT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"data-dir = \"\"", "[data-dir]\npath = \"data\""})
  void refusesASettingWithoutAValue(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("node.toml"), text);

    assertThatThrownBy(() -> resolveOptions(Map.of(), "--config=" + file))
        .hasMessageContainingAll("'data-dir'", "has no value");
  }

  @Test
  void refusesToCreateClusterOnEmptyDisk() throws IOException {
    ServerOptions options = resolveOptions(Map.of(), "--data-dir=" + directory);
    assertThatThrownBy(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}))
        .hasMessageContaining("belongs to no cluster");
  }
}
