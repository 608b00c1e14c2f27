package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class StartFailureTest {
  @ParameterizedTest
  @CsvSource({"lock, cannot open, 70", "wal.end, cannot open, 70"})
  void unusableFileIsNamed(
      String fileName, String expectedError, int expectedExitCode, @TempDir Path directory)
      throws IOException {
    int port;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--io-threads=1")) {
      port = cluster.getUrls().get(0).getPort();
    }
    Path node = DirectoryFixtures.listNodeDirectories(directory, 1).get(0);
    Files.delete(node.resolve(fileName));
    Files.createDirectory(node.resolve(fileName));
    StringWriter errors = new StringWriter();

    int exitCode =
        CommandLines.createCommandLine(new ServerCommand())
            .setErr(new PrintWriter(errors))
            .execute(
                "--data-dir=" + node,
                "--port=" + port,
                "--machine=" + NodeIdentity.readFrom(new FileDisk(node)).node().machine());

    assertThat(errors.toString()).startsWith("error: " + expectedError).contains(fileName);
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }
}
