package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release refuses a directory by the version of its identity file, at most 4 there. */
class DirectoryVersionTest {
  @TempDir Path directory;

  @Test
  void startRaisesTheVersion() throws IOException {
    Path node = DirectoryFixtures.listNodeDirectories(directory, 1).get(0);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--io-threads=1")) {
      cluster.stopNode(0);
      Path file = node.resolve(NodeIdentity.FILE_NAME);
      Files.writeString(
          file, Files.readString(file).replace("\"formatVersion\" : 5", "\"formatVersion\" : 4"));
      assertThat(readVersion(node)).isEqualTo(4);

      cluster.startNode(0);
      assertThat(readVersion(node)).isEqualTo(5);
    }
  }

  private static int readVersion(Path node) throws IOException {
    return new ObjectMapper()
        .readTree(node.resolve(NodeIdentity.FILE_NAME).toFile())
        .get("formatVersion")
        .asInt();
  }
}
