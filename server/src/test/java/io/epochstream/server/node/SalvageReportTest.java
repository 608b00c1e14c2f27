package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    List<String> report = new ArrayList<>();

    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(
            node, List.of(), /* keepsDamagedShards= */ false, /* installsResult= */ false),
        report::add);

    assertThat(report).anyMatch(line -> line.startsWith("Stream \"b\\u00FC\" has lost records"));
  }
}
