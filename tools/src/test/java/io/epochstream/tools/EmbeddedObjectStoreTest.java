package io.epochstream.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.server.node.RestoreRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedObjectStoreTest {
  @TempDir Path directory;

  @Test
  void eachClusterIdHasItsOwnStoreAndReadsTheEarlierOnes() throws IOException {
    EmbeddedObjectStore first = EmbeddedObjectStore.selectIn(directory, 1);
    EmbeddedCluster.start(directory, 1, first.listServerOptions().toArray(String[]::new)).close();
    assertThat(directory.resolve("objects/cluster.json")).exists();
    assertThat(EmbeddedObjectStore.selectIn(directory, 1).listServerOptions())
        .containsExactly("--object-store=" + directory.resolve("objects").toUri());

    Path node = directory.resolve("node-1");
    RestoreRequest.markDirectory(node, RestorePlan.Kind.BACKUP, List.of(), List.of());
    EmbeddedObjectStore second = EmbeddedObjectStore.selectIn(directory, 1);
    EmbeddedCluster.startNodes(List.of(node), second.listServerOptions().toArray(String[]::new))
        .close();

    assertThat(directory.resolve("objects-2/cluster.json")).exists();
    assertThat(EmbeddedObjectStore.selectIn(directory, 1).listServerOptions())
        .containsExactly(
            "--object-store=" + directory.resolve("objects-2").toUri(),
            "--previous-object-store=" + directory.resolve("objects").toUri());
  }

  @Test
  void keepsItsStoreAfterAnEarlierOneIsDeleted() throws IOException {
    Path previous = Files.createDirectory(directory.resolve("objects-2"));
    Path current = Files.createDirectory(directory.resolve("objects-10"));
    EmbeddedCluster.start(directory, 1, "--object-store=" + current.toUri()).close();
    assertThat(current.resolve("cluster.json")).exists();

    assertThat(EmbeddedObjectStore.selectIn(directory, 1).listServerOptions())
        .containsExactly(
            "--object-store=" + current.toUri(), "--previous-object-store=" + previous.toUri());

    RestoreRequest.markDirectory(
        directory.resolve("node-1"), RestorePlan.Kind.BACKUP, List.of(), List.of());
    assertThat(EmbeddedObjectStore.selectIn(directory, 1).url()).endsWith("/objects-11");
  }
}
