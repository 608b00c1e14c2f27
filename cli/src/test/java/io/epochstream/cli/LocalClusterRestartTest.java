package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterRestartTest {
  @Test
  void restartsAlthoughTheFirstNodesMapIsDamaged(@TempDir Path directory) throws IOException {
    LocalClusterSettings settings =
        LocalClusterSettings.of(directory)
            .withOptions(List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"), List.of());
    List<URI> urls;
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      urls = cluster.getUrls();
    }
    Path mapFile = directory.resolve("node-1").resolve(ClusterMapFile.FILE_NAME);
    assertThat(mapFile).exists();
    Files.writeString(mapFile, "damaged");

    try (LocalCluster cluster = LocalCluster.start(settings)) {
      assertThat(cluster.getUrls()).isEqualTo(urls);
    }
  }
}
