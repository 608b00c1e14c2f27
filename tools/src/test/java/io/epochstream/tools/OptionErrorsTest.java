package io.epochstream.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.epochstream.cli.Main;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.LoopbackPorts;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/**
 * An error about a file or an address names the option and the remedy. In the arguments, {@code ~}
 * stands for a temporary directory, and {@code $PORT} for a port that this test has bound.
 */
class OptionErrorsTest {
  @TempDir Path directory;
  private ServerSocket boundSocket;

  @BeforeEach
  void createFilesAndBindPort() throws IOException {
    Files.writeString(directory.resolve("text"), "text");
    Files.writeString(directory.resolve("empty"), "");
    Files.writeString(directory.resolve("secret"), "s".repeat(32));
    Files.write(directory.resolve("binary"), new byte[] {-1});
    boundSocket = bindPort(LoopbackPorts.reserveFreePort());
  }

  @AfterEach
  void releasePort() throws IOException {
    boundSocket.close();
    LoopbackPorts.releasePort(boundSocket.getLocalPort());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          $SERVER | --cluster-secret-file ~/absent | openssl rand
          $SERVER | --cluster-secret-file ~/text | openssl rand
          $SERVER | --cluster-secret-file ~/binary | openssl rand
          $SERVER | --cluster-secret-file ~ | specify a file
          $SERVER --cluster-secret-file ~/secret | --token-secret-file ~/absent | correct the path
          $SERVER --cluster-secret-file ~/secret --token-issuer a | --token-jwks-file ~/absent | correct the path
          $SERVER --cluster-secret-file ~/secret --token-issuer a | --token-jwks-file ~/text | jwks_uri
          $SERVER --tls-key ~/text | --tls-certificate ~/absent | correct the path
          $SERVER --tls-certificate ~/text | --tls-key ~/absent | correct the path
          $SERVER --tls-certificate ~/text --tls-key ~/text | --tls-ca ~/text | PEM
          $SERVER | --config ~/absent | correct the path
          $SERVER | --config ~/text | must be TOML
          $SERVER | --host a:1 | without a port
          $SERVER | --join 127.0.0.1:x | must be [http[s]://]HOST[:PORT]
          server --port $PORT | --data-dir ~/text | specify a directory
          server --port $PORT | --data-dir ~/text/child | specify a directory
          cluster init | --data-dir ~/text | specify a directory
          cluster restore --address a:1=b:1 | --data-dir ~/absent | correct the path
          token create --audience a --stream s | --token-secret-file ~/absent | correct the path
          cluster status --url https://127.0.0.1:$PORT | --tls-ca ~/absent | correct the path
          cluster status --url https://127.0.0.1:$PORT | --tls-ca ~/empty | PEM
          cluster status | --url 127.0.0.1:x | HOST[:PORT]
          tail s | --url 127.0.0.1:99999 | HOST[:PORT]
          dev --data-dir ~/data | --port $PORT | --port 0
          dev --data-dir ~/data | --port 65535 | between 0 and 65533
          dev --port 0 | --data-dir ~/text | specify a directory
          demo | --history ~/text | specify a directory
          bench ~/absent | --report ~/text/child | specify a directory
          """)
  void namesTheOptionAndTheRemedy(String command, String argument, String expectedRemedy) {
    assertThat(runFailingCommand(command + " " + argument))
        .contains(expandArguments(argument))
        .contains(expectedRemedy)
        .doesNotContain("Exception");
  }

  @ParameterizedTest
  @CsvSource({
    "bench ~/absent, WORKLOAD, correct the path",
    "plot ~/absent, REPORT, correct the path",
    "plot ~/text, REPORT, bench --report",
    "check ~/text, HISTORY_DIR, specify a directory"
  })
  void namesTheParameterAndTheRemedy(String command, String label, String expectedRemedy) {
    assertThat(runFailingCommand(command)).contains(label, expectedRemedy);
  }

  @Test
  void devExplainsThatAnExistingClusterKeepsItsPorts() throws IOException {
    int port;
    try (LocalCluster cluster =
        LocalCluster.start(
            LocalClusterSettings.of(directory.resolve("data")).withTopology(1, 1, 1))) {
      port = cluster.getAddresses().get(0).getPort();
    }
    try (ServerSocket socket = bindPort(port)) {
      assertThat(runFailingCommand("dev --nodes 1 --port 0 --data-dir ~/data"))
          .contains(socket.getLocalPort() + " is already in use", "another --data-dir");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "$SERVER, EPOCHSTREAM_CLUSTER_SECRET_FILE",
    "$SERVER, EPOCHSTREAM_CONFIG",
    "token create --audience a --stream s, EPOCHSTREAM_TOKEN_SECRET_FILE"
  })
  void namesTheVariableThatSetTheOption(String arguments, String variable) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(expandArguments(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(variable, directory.resolve("absent").toString());

    assertThat(builder.start().getInputStream()).asString(UTF_8).contains("is set by " + variable);
  }

  private String runFailingCommand(String command) {
    List<String> arguments = expandArguments(command);
    CommandLine tools = CommandLines.createCommandLine(new ToolsMain());
    CommandLine commandLine =
        tools.getSubcommands().containsKey(arguments.get(0))
            ? tools
            : CommandLines.createCommandLine(new Main());
    StringWriter output = new StringWriter();
    commandLine.setErr(new PrintWriter(output, true));
    assertThat(commandLine.execute(arguments.toArray(String[]::new))).isNotZero();
    return output.toString();
  }

  private List<String> expandArguments(String text) {
    return Splitter.on(' ')
        .splitToStream(text.replace("$SERVER", "server --data-dir ~/data --port $PORT"))
        .map(argument -> argument.replace("$PORT", Integer.toString(boundSocket.getLocalPort())))
        .map(argument -> argument.replace("~", directory.toString()))
        .toList();
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
