package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @Test
  void completesIdentityOfInterruptedQuarantineEntry(@TempDir Path path) throws IOException {
    Files.writeString(path.resolve(NodeIdentity.FILE_NAME), "identity");
    Files.createDirectories(path.resolve("quarantine/salvaged-0001.incomplete"));

    new DataDirectory(path).close();

    assertThat(path.resolve("quarantine/salvaged-0001/node.json")).hasContent("identity");
  }

  @Test
  void damagedIdentityDoesNotReplaceThatOfInterruptedEntry(@TempDir Path directory)
      throws IOException {
    EmbeddedCluster.start(directory, 1, "--io-threads=1").close();
    Path node = DirectoryFixtures.listNodeDirectories(directory, 1).get(0);
    String identity = Files.readString(node.resolve(NodeIdentity.FILE_NAME));
    Path entry = Files.createDirectories(node.resolve("quarantine/salvaged-0001.incomplete"));
    Files.writeString(entry.resolve(NodeIdentity.FILE_NAME), identity);
    Files.writeString(node.resolve(NodeIdentity.FILE_NAME), "damaged");

    new DataDirectory(node).close();

    assertThat(node.resolve("quarantine/salvaged-0001/node.json")).hasContent(identity);
  }

  @Test
  void validIdentityReplacesACopyWithADamagedFormatVersion(@TempDir Path directory)
      throws Exception {
    EmbeddedCluster.start(directory, 1, "--io-threads=1").close();
    Path node = DirectoryFixtures.listNodeDirectories(directory, 1).get(0);
    String identity = Files.readString(node.resolve(NodeIdentity.FILE_NAME));
    Path entry = Files.createDirectories(node.resolve("quarantine/salvaged-0001.incomplete"));
    Files.writeString(
        entry.resolve(NodeIdentity.FILE_NAME),
        identity.replaceFirst("\"formatVersion\" : \\d+", "\"formatVersion\" : 0"));

    assertThatCode(() -> new DataDirectory(node).close()).doesNotThrowAnyException();
  }

  @Test
  void secondNodeOfOneProcessIsRefusedUntilTheFirstCloses(@TempDir Path parent) throws IOException {
    DataDirectory first = new DataDirectory(parent.resolve("data"));
    Path link = Files.createSymbolicLink(parent.resolve("link"), parent.resolve("data"));

    assertThatIOException()
        .isThrownBy(() -> new DataDirectory(link))
        .withMessageContaining("is in use by this process");

    first.close();
    new DataDirectory(link).close();
  }
}
