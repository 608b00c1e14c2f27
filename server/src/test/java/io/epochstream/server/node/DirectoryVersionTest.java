package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release refuses a directory by the version of its identity file, at most 4 there. */
class DirectoryVersionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void salvageRaisesTheVersionOnlyIfItInstallsItsResult(String release) throws IOException {
    Path node = ReleasedData.extractArchive(release, directory).get(0);
    NodeIdentity expected = requireNonNull(NodeIdentity.readFrom(new FileDisk(node)));
    if (release.equals("0.1.0")) {
      expected = expected.withPreviousStamp(expected.toStorageOwner().stamp());
    }

    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(node, List.of(), false, false), line -> {});
    assertThat(readVersion(node)).isLessThan(5);
    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(node, List.of(), false, true), line -> {});

    assertThat(readVersion(node)).isEqualTo(5);
    assertThat(NodeIdentity.readFrom(new FileDisk(node))).isEqualTo(expected);
  }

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
