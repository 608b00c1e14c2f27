package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.metadata.RestorePlan.AddressChange;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The data directories that {@code released-data/write_fixture.py} wrote with each release. */
public final class ReleasedData {
  private ReleasedData() {}

  /** Extracts the archive into {@code directory}, and moves its three nodes to free ports. */
  public static EmbeddedCluster startCluster(String release, Path directory) throws IOException {
    return restoreAtFreePorts(extractArchive(release, directory), RestorePlan.Kind.MOVE);
  }

  /** Like {@link #startCluster}, but takes the archive for a backup. */
  public static EmbeddedCluster restoreCluster(String release, Path directory) throws IOException {
    return restoreAtFreePorts(extractArchive(release, directory), RestorePlan.Kind.BACKUP);
  }

  static EmbeddedCluster restoreAtFreePorts(List<Path> nodeDirectories, RestorePlan.Kind kind)
      throws IOException {
    List<AddressChange> changes = toChanges(reserveNewAddresses(nodeDirectories.get(0)));
    for (Path nodeDirectory : nodeDirectories) {
      RestoreRequest.markDirectory(nodeDirectory, kind, changes, List.of());
    }
    return EmbeddedCluster.startNodes(nodeDirectories);
  }

  /** Changes the addresses without a restore, so that a start is an ordinary upgrade. */
  static void relocateToFreePorts(List<Path> nodeDirectories) {
    Map<HostAndPort, HostAndPort> newAddresses = reserveNewAddresses(nodeDirectories.get(0));
    for (Path path : nodeDirectories) {
      ReleasedRelocation.relocateDirectory(path, newAddresses);
      if (Files.exists(path.resolve(CopyDetector.FILE_NAME))) {
        assertThatCode(() -> CopyDetector.markOriginal(path)).doesNotThrowAnyException();
      }
    }
  }

  static Map<HostAndPort, HostAndPort> reserveNewAddresses(Path nodeDirectory) {
    return ClusterMapFile.readMap(new FileDisk(nodeDirectory))
        .streamMembers()
        .collect(
            Collectors.toMap(
                node -> node.info().address(),
                node -> HostAndPort.fromParts("127.0.0.1", LoopbackPorts.reserveFreePort())));
  }

  static List<AddressChange> toChanges(Map<HostAndPort, HostAndPort> newAddresses) {
    return newAddresses.entrySet().stream()
        .map(entry -> new AddressChange(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the nodes' data directories, by node id. */
  static List<Path> extractArchive(String release, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(
            ReleasedData.class.getResourceAsStream("/released-data/" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return Stream.of("node-1", "node-2", "node-3").map(directory::resolve).toList();
  }
}
