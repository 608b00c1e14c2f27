package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SalvageReportTest {
  @Test
  void escapesStreamNamesOutsideAscii(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--io-threads=1")) {
      DirectoryFixtures.sendRequest(cluster.getUrls().get(0), "PUT", "/v1/stream/b%C3%BC", "x");
    }
    Path node = DirectoryFixtures.listNodeDirectories(directory, 1).get(0);
    FileDisk store = new FileDisk(node.resolve(DataDirectory.STORE_NAME));
    store.listFiles().stream().filter(name -> name.endsWith(".chunks")).forEach(store::deleteFile);

    assertThat(getReport(node))
        .anyMatch(line -> line.startsWith("Stream \"b\\u00FC\" has lost records"));
  }

  @Test
  void reportsNoLossForMovedShards(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, 2, "--io-threads=1", "--shards-per-node=1")) {
      URI url = cluster.getUrls().get(1);
      assertThat(
              DirectoryFixtures.sendRequest(url, "POST", "/v1/cluster/drain?node=2", "")
                  .statusCode())
          .isEqualTo(200);
      await()
          .atMost(Duration.ofSeconds(50))
          .until(
              () ->
                  !DirectoryFixtures.sendRequest(url, "GET", "/v1/node", "")
                      .body()
                      .contains("\"shardId\""));
    }

    assertThat(getReport(DirectoryFixtures.listNodeDirectories(directory, 2).get(1)))
        .anyMatch(line -> line.contains("has moved to other nodes"))
        .noneMatch(line -> line.contains("needs the state"));
  }

  @Test
  void namesQuarantineEntryWithUnknownStamp(@TempDir Path directory) throws IOException {
    HostAndPort address;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--io-threads=1")) {
      address = cluster.getAddresses().get(0);
    }
    Path node = DirectoryFixtures.listNodeDirectories(directory, 1).get(0);
    salvageNode(node, /* installsResult= */ true);
    Path entry = new Quarantine(node).listEntries().get(0);
    Files.delete(entry.resolve(NodeIdentity.FILE_NAME));
    ReleasedRelocation.relocateDirectory(
        node, Map.of(address, HostAndPort.fromParts("127.0.0.1", 1)));
    // Like a start, this drops the previous stamp.
    salvageNode(node, /* installsResult= */ true);

    assertThatThrownBy(() -> getReport(node))
        .hasMessageStartingWith(entry + " has no valid node.json");
    Files.move(entry, directory.resolve("entry"));
    assertThat(getReport(node)).anyMatch(line -> line.contains("is intact"));
  }

  private static List<String> getReport(Path node) throws IOException {
    return salvageNode(node, /* installsResult= */ false);
  }

  private static List<String> salvageNode(Path node, boolean installsResult) throws IOException {
    List<String> report = new ArrayList<>();
    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(
            node, List.of(), /* keepsDamagedShards= */ false, installsResult),
        report::add);
    return report;
  }
}
