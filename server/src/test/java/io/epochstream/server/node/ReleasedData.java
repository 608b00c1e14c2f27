package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMapFile;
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

  /** Extracts the archive into {@code directory}, and starts its three nodes on free ports. */
  public static EmbeddedCluster startCluster(String release, Path directory) throws IOException {
    List<Path> nodeDirectories = extractArchive(release, directory);
    relocateToFreePorts(nodeDirectories);
    return EmbeddedCluster.startNodes(nodeDirectories);
  }

  static void relocateToFreePorts(List<Path> nodeDirectories) throws IOException {
    Map<HostAndPort, HostAndPort> newAddresses =
        ClusterMapFile.readMap(new FileDisk(nodeDirectories.get(0)))
            .streamMembers()
            .collect(
                Collectors.toMap(
                    node -> node.info().address(),
                    node -> HostAndPort.fromParts("127.0.0.1", LoopbackPorts.reserveFreePort())));
    for (Path nodeDirectory : nodeDirectories) {
      ClusterRelocation.relocateDirectory(
          nodeDirectory, newAddresses, /* allowsUnknownAddresses= */ false);
    }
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
