package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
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
