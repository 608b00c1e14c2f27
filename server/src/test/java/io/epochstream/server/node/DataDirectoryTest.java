package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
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
