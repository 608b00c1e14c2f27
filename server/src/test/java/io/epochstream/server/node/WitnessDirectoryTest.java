package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.createStream;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessDirectoryTest {
  @TempDir Path directory;

  /** The directory keeps its own {@code inode} file, as it does in a volume snapshot. */
  @Test
  void nodeRecordsThatItsLogHasReturnedToASnapshot() throws IOException {
    Path node = DirectoryFixtures.listNodeDirectories(directory, 3).get(0);
    Path snapshot = directory.resolve("snapshot");
    Path marker = directory.resolve(CopyDetector.FILE_NAME);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, 3, "--witness-dir=" + directory.resolve("witness"))) {
      cluster.stopNode(0);
      DirectoryFixtures.replacePath(node, snapshot);
      cluster.startNode(0);
      cluster.waitUntilReady();
      createStream(cluster.getUrls().get(0), "/v1/stream/s", "record");
      List.of(0, 1, 2).forEach(cluster::stopNode);
      cluster.startNode(0);
      assertThat(node.resolve(LostLogFile.FILE_NAME)).doesNotExist();
      cluster.stopNode(0);

      Files.move(node.resolve(CopyDetector.FILE_NAME), marker);
      DirectoryFixtures.replacePath(snapshot, node);
      Files.move(marker, node.resolve(CopyDetector.FILE_NAME), REPLACE_EXISTING);
      cluster.startNode(0);

      assertThat(node.resolve(LostLogFile.FILE_NAME)).exists();
    }
  }

  @Test
  void unusableDirectoryIsAnError() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> EmbeddedCluster.start(directory, 1, "--witness-dir=" + file))
        .hasMessageContaining("--witness-dir");
  }
}
