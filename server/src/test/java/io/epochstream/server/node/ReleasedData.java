package io.epochstream.server.node;

import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The data directories that {@code released-data/write_fixture.py} wrote with release 0.1.0. */
public final class ReleasedData {
  private ReleasedData() {}

  /** Extracts the archive into {@code directory}, and starts its three nodes on free ports. */
  public static EmbeddedCluster startCluster(Path directory) throws IOException {
    List<Path> nodeDirectories = extractArchive(directory);
    List<NodeInfo> nodes = LoopbackNodes.createNodes(3, 3, 0);
    for (Path nodeDirectory : nodeDirectories) {
      Disk disk = new FileDisk(nodeDirectory);
      NodeIdentity identity = NodeIdentity.readFrom(disk);
      List<MetadataRecord> records = ClusterMapFile.readMap(disk).listRecords();
      records.replaceAll(
          record ->
              record instanceof NodeRecord node
                  ? new NodeRecord(
                      new Version(1 << 20, 0),
                      nodes.get(node.id() - 1),
                      node.ringSlot(),
                      node.state(),
                      node.down(),
                      node.recovering())
                  : record);
      new NodeIdentity(identity.clusterId(), nodes.get(identity.nodeId() - 1), false)
          .initializeDisk(disk, records);
    }
    return EmbeddedCluster.startNodes(nodeDirectories);
  }

  /** Returns the nodes' data directories, by node id. */
  static List<Path> extractArchive(Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(ReleasedData.class.getResourceAsStream("/released-data/0.1.0.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return Stream.of("node-1", "node-2", "node-3").map(directory::resolve).toList();
  }
}
