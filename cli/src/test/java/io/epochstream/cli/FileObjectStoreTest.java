package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileObjectStoreTest extends ObjectStoreContract {
  @Override
  String getUrl(String name) {
    return directory.resolve("stores").resolve(name).toUri().toString();
  }

  @Test
  void directoryThatDisappearsIsAnOutage() throws IOException {
    ObjectStore store = ObjectStoreUrl.parse(getUrl("mounted")).openStore();
    store.putObject("a/b", new byte[1]);
    Path root = directory.resolve("stores/mounted");
    Files.move(root, root.resolveSibling("unmounted"));

    assertThatThrownBy(() -> store.getObject("a/b")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> store.putObject("c", new byte[1]))
        .hasMessageContaining("absent or empty");
    Files.move(root.resolveSibling("unmounted"), root);
    assertThat(store.listKeys("a/", "")).containsExactly("a/b");
  }

  @Test
  void runningClusterDeletesTheFileOfAnInterruptedWrite() throws IOException {
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory.resolve("interrupted"),
            1,
            "--object-store=" + getUrl("interrupted"),
            "--erasure-deadline-ms=60000")) {
      assertThat(cluster.getUrls()).hasSize(1);
      Path root = directory.resolve("stores/interrupted");
      await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(root.resolve("cluster.json")));
      Path file = Files.writeString(root.resolve(".tmp/abandoned"), "deleted record");

      await().atMost(Duration.ofMinutes(2)).until(() -> Files.notExists(file));
    }
  }

  /** A member lacks the file that names its store until it has started with that URL. */
  @Test
  void memberWithANewUrlWritesNoBackupInPlaceOfAnUnmountedVolume() throws Exception {
    Path root = directory.resolve("stores/unseen");
    Path nodeDirectory = directory.resolve("unseen/node-1");
    String option = "--object-store=" + root.toUri();
    EmbeddedCluster.start(nodeDirectory.getParent(), 1, option).close();
    Files.move(root, root.resolveSibling("unmounted-unseen"));
    Files.deleteIfExists(nodeDirectory.resolve("object-store"));

    EmbeddedCluster.startNodes(List.of(nodeDirectory), option).close();

    KnownIssues.expectFailure(
        "A node that gets a new store without its volume backs up to its own disk",
        "not to exist",
        () -> assertThat(root).doesNotExist());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedNodeWritesNoBackupInPlaceOfAnUnmountedVolume(boolean isMountPoint)
      throws IOException {
    String name = "volume-" + isMountPoint;
    Path root = directory.resolve("stores").resolve(name);
    Path dataDirectory = directory.resolve(name);
    String option = "--object-store=" + root.toUri();
    EmbeddedCluster.start(dataDirectory, 1, option).close();
    Files.move(root, root.resolveSibling("unmounted-" + name));
    if (isMountPoint) {
      Files.createDirectory(root);
    }

    EmbeddedCluster.startNodes(List.of(dataDirectory.resolve("node-1")), option).close();

    assertThat(root.resolve("cluster.json")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/backups",
        "file://backups/a",
        "file:backups",
        "https://bucket/prefix",
        "s3:///prefix",
        "s3://bucket/prefix?endpoint=127.0.0.1:1",
        "s3://bucket/prefix?endpoint",
        "s3://bucket/prefix?zone=a"
      })
  void refusesAnInvalidUrl(String url) {
    assertThatThrownBy(() -> ObjectStoreUrl.parse(url)).hasMessageContaining("must be file:///");
  }

  @Test
  void refusesCredentialsInAUrlWithoutPrintingThem() {
    assertThatThrownBy(() -> ObjectStoreUrl.parse("s3://key:secret/1@bucket/prefix"))
        .hasMessageContaining("must not contain credentials")
        .hasMessageNotContaining("secret/1");
  }

  @Test
  void commandsNameWhatIsWrongAndCreateNoStore() {
    String dataOption = "--data-dir=" + directory.resolve("data");
    String fromOption = "--from=" + getUrl("absent");
    assertThat(runCommand(1, "backup", "verify", getUrl("absent"))).contains("has no backup");
    assertThat(runCommand(1, "cluster", "init", dataOption, fromOption)).contains("has no backup");
    assertThat(runCommand(1, "cluster", "init", dataOption, "--until=1")).contains("needs --from");
    assertThat(runCommand(1, "cluster", "init", dataOption, fromOption, "--until=noon"))
        .contains("--until is noon");
    assertThat(directory.resolve("stores")).doesNotExist();
    assertThat(directory.resolve("data/cluster.init")).doesNotExist();
  }
}
