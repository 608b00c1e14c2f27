package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void ignoresTheVariablesOfAKubernetesService() throws IOException {
    Map<String, String> environment =
        Map.of(
            "EPOCHSTREAM_SERVICE_HOST", "192.0.2.1",
            "EPOCHSTREAM_HEADLESS_SERVICE_PORT_HTTP", "80",
            "EPOCHSTREAM_PORT", "tcp://192.0.2.1:80",
            "EPOCHSTREAM_PORT_80_TCP_PORT", "80");

    assertThat(resolveOptions(environment).port).isEqualTo(4437);
  }

  @Test
  void refusesAShortRsaKey() throws Exception {
    RSAKey key = new RSAKeyGenerator(1024, /* allowWeakKeys= */ true).keyID("old").generate();
    Path file = Files.writeString(directory.resolve("jwks"), new JWKSet(key).toString());

    Path secretFile = Files.writeString(directory.resolve("secret"), "s".repeat(40));
    ServerOptions options =
        resolveOptions(
            Map.of(),
            "--data-dir=" + directory.resolve("data"),
            "--cluster-secret-file=" + secretFile,
            "--token-issuer=issuer",
            "--token-jwks-file=" + file);

    assertThatThrownBy(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}))
        .hasMessageContainingAll("'old'", "1024 bits");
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

  @ParameterizedTest
  @CsvSource({
    "--port, 99999",
    "--advertise, 127.0.0.1:x",
    "--io-threads, -1",
    "--stream-memory-bytes, 31",
    "--store-memory-bytes, 1",
    "--checkpoint-bytes, 0",
    "--checkpoint-bytes, 28",
    "--repair-delay-seconds, -1",
    "--shards-per-node, 17",
    "--split-bytes, 0",
    "--split-operations-per-second, 0",
    "--max-name-bytes, 0",
    "--max-record-bytes, 0",
    "--max-request-bytes, 0",
    "--max-staged-bytes, 0",
    "--max-concurrent-tasks, 0",
    "--max-prepared-attempts, 0",
    "--max-active-producers, 0",
    "--max-streams-per-connection, 0",
    "--attempt-timeout-ms, 0",
    "--retention-ms, -2",
    "--clock-skew-ms, -1",
    "--tombstone-grace-ms, -1",
    "--max-clock-error-ms, -2",
  })
  void namesTheOptionOfAnInvalidValue(String option, String value) {
    assertThatThrownBy(() -> startNode(option + "=" + value))
        .hasMessageStartingWith(option + " is " + value + ", but must be ");
  }

  @Test
  void refusesRequestLimitBelowMergedAppendSize() {
    assertThatThrownBy(() -> startNode("--max-request-bytes=16383"))
        .hasMessageStartingWith("--max-request-bytes is 16383, but must be at least 16384");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "x"})
  void namesTheSourceOfAnInvalidValue(String value) throws IOException {
    Path file = Files.writeString(directory.resolve("node.toml"), "io-threads = '" + value + "'");
    Map<String, String> environment = Map.of("EPOCHSTREAM_IO_THREADS", value);

    assertThatThrownBy(() -> resolveOptions(Map.of(), "--config=" + file))
        .hasMessageEndingWith("; --io-threads is set by 'io-threads' in " + file);
    assertThatThrownBy(() -> resolveOptions(environment, "--config=" + file))
        .hasMessageEndingWith("; --io-threads is set by EPOCHSTREAM_IO_THREADS");
    assertThatThrownBy(() -> resolveOptions(environment, "--io-threads=-2"))
        .hasMessage("--io-threads is -2, but must be at least 0");
  }

  @Test
  void namesTheOptionsOfAnAddressInUse() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> startNode("--port=" + socket.getLocalPort()))
          .hasMessageContainingAll("cannot listen on", "--host", "--port");
    }
  }

  private void startNode(String argument) throws IOException {
    ServerOptions options = resolveOptions(Map.of(), "--data-dir=" + directory, argument);
    NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}).close();
  }

  @Test
  void refusesToCreateClusterOnEmptyDisk() throws IOException {
    ServerOptions options = resolveOptions(Map.of(), "--data-dir=" + directory);
    assertThatThrownBy(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}))
        .hasMessageContaining("belongs to no cluster");
  }
}
