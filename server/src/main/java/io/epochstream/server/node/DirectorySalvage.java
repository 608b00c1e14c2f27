package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.controller.ControllerReplica;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.GroupSalvage;
import io.epochstream.replication.Membership;
import io.epochstream.shard.store.ShardDeletion;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.segment.SegmentRepair;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.epochstream.storage.wal.OfflineLogWriter;
import io.epochstream.storage.wal.ScannedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Rebuilds the log and the store of a stopped node from the intact parts of damaged ones. It works
 * on a copy, and the damaged files stay unchanged in the node's {@link Quarantine}.
 */
public final class DirectorySalvage {
  private static final String OUTPUT_NAME = "salvage.tmp";

  private final Request request;
  private final Consumer<String> report;
  private final NodeIdentity identity;
  private final ClusterMap map;
  private final Path sourceDirectory;
  private final Path outputDirectory;

  /** The applied index of each group that has a state in the salvaged store. */
  private final Map<Integer, Long> appliedIndexes = new TreeMap<>();

  /**
   * An operator's parameters.
   *
   * @param peerDirectories data directories of other stopped nodes, whose logs fill the gaps
   * @param keepsDamagedShards whether a shard that has lost records stays, instead of being copied
   *     from a peer. The only copy of a shard always stays
   * @param installsResult false to only report
   */
  public record Request(
      Path dataDirectory,
      List<Path> peerDirectories,
      boolean keepsDamagedShards,
      boolean installsResult) {}

  private DirectorySalvage(
      Request request, DataDirectory directory, Path sourceDirectory, Consumer<String> report) {
    this.request = request;
    this.report = report;
    this.sourceDirectory = sourceDirectory;
    identity = directory.readIdentity();
    map = ClusterMapFile.readMap(directory.getDisk());
    outputDirectory = request.dataDirectory().resolve(OUTPUT_NAME);
  }

  /** Salvages the latest damaged files in quarantine, or else the current ones. Blocks. */
  public static void salvageDirectory(Request request, Consumer<String> report) throws IOException {
    try (DataDirectory directory =
        DataDirectory.openExisting("--data-dir", request.dataDirectory())) {
      Quarantine quarantine = directory.getQuarantine();
      Optional<Path> damagedEntry =
          Streams.findLast(quarantine.listEntries(Quarantine.Kind.DAMAGED).stream());
      DirectorySalvage salvage =
          new DirectorySalvage(
              request, directory, damagedEntry.orElse(request.dataDirectory()), report);
      report.accept("Reading " + salvage.sourceDirectory);
      salvage.deleteOutput();
      try {
        salvage.salvageStore();
        salvage.salvageLog();
        if (request.installsResult()) {
          Path entry =
              quarantine.addEntry(
                  damagedEntry.isPresent() ? Quarantine.Kind.REPLACED : Quarantine.Kind.DAMAGED,
                  "replaced by 'cluster salvage'");
          DataDirectory.moveLogAndStore(salvage.outputDirectory, request.dataDirectory());
          LostLogFile.deleteFrom(directory.getDisk());
          quarantine.markSalvaged(damagedEntry.orElse(entry));
        }
      } finally {
        salvage.deleteOutput();
      }
    }
  }

  private void salvageStore() throws IOException {
    Path sourceStore = sourceDirectory.resolve(DataDirectory.STORE_NAME);
    Path outputStore = outputDirectory.resolve(DataDirectory.STORE_NAME);
    Disk disk = new FileDisk(outputStore);
    Disk sourceDisk = new FileDisk(sourceStore);
    for (String name : sourceDisk.listFiles()) {
      if (!name.equals(CorruptionMarker.FILE_NAME)) {
        sourceDisk.copyFile(name, disk);
      }
    }
    StorageOwner owner = readOwner(identity, sourceDirectory);
    try (KeyValueStore index = RocksDbStore.open(outputStore, RocksDbStore.Settings.DEFAULT)) {
      for (Table table : Table.values()) {
        // Reading a row verifies its checksum.
        index.scan(table, new byte[0], new byte[] {(byte) 0xFF}, (key, value) -> true);
      }
      List<byte[]> lostKeys = SegmentRepair.repairSegments(index, disk, owner);
      try (KeyValueStore store = SegmentedStore.open(index, disk, owner, SegmentSettings.DEFAULT)) {
        List<String> streams =
            lostKeys.stream()
                .flatMap(key -> StoredStream.findOwnerName(store, key).stream())
                .distinct()
                .toList();
        ShardRow.readAll(store).forEach(row -> salvageShard(store, row, streams));
        long controllerIndex = ControllerReplica.readAppliedIndex(store);
        if (controllerIndex > 0) {
          appliedIndexes.put(ClusterMap.CONTROLLER_GROUP_ID, controllerIndex);
        }
        store.flush();
      }
    } catch (CorruptStorageException e) {
      report.accept(
          "The store's index is unusable, so only the log is salvaged: " + e.getMessage());
      appliedIndexes.clear();
      deleteOutput();
    }
  }

  private void salvageShard(KeyValueStore store, ShardRow row, List<String> damagedStreams) {
    ShardRoute route = row.route();
    List<String> streams =
        damagedStreams.stream()
            .filter(
                name ->
                    Range.closedOpen(route.startHash(), route.endHash())
                        .contains(StreamHash.hashName(name)))
            .toList();
    if (streams.isEmpty() || request.keepsDamagedShards() || map.getReplicationFactor() == 1) {
      appliedIndexes.put(route.id(), row.appliedIndex());
      streams.forEach(
          name ->
              report.accept(
                  "Stream %s has lost records. Delete it, because reading them stops the node"
                      .formatted(new TextNode(name))));
    } else {
      new ShardDeletion(store, row, /* keepsRange= */ true).runToCompletion();
      report.accept(
          "Shard %d has lost records of %d streams, so its stored state is left out"
              .formatted(route.id(), streams.size()));
    }
  }

  private void salvageLog() throws IOException {
    try (Closer resources = Closer.create()) {
      ScannedLog localLog = resources.register(scanLog(identity, sourceDirectory));
      report.accept("Damaged or missing ranges in the log: " + localLog.getGapCount());
      if (localLog.getGapCount() > 0) {
        report.accept(
            "They may have held acknowledged writes beyond the indexes below, which are lost unless a peer has them");
      }
      List<ScannedLog> logs = new ArrayList<>(List.of(localLog));
      for (Path peerDirectory : request.peerDirectories()) {
        DataDirectory peer = DataDirectory.openExisting("--peer-dir", peerDirectory);
        resources.register(peer::close);
        NodeIdentity peerIdentity = peer.readIdentity();
        checkArgument(
            peerIdentity.clusterId().equals(identity.clusterId()),
            "--peer-dir %s belongs to another cluster",
            peerDirectory);
        for (Path directory :
            Iterables.concat(
                Lists.reverse(peer.getQuarantine().listEntries()), List.of(peerDirectory))) {
          logs.add(resources.register(scanLog(peerIdentity, directory)));
        }
      }
      OfflineLogWriter output =
          resources.register(
              new OfflineLogWriter(new FileDisk(outputDirectory), identity.toStorageOwner()));
      for (int groupId :
          new TreeSet<>(Sets.union(localLog.getGroupIds(), appliedIndexes.keySet()))) {
        if (appliedIndexes.containsKey(groupId)
            || !localLog.getGroup(groupId).getMarkers().isEmpty()) {
          salvageGroup(groupId, logs, output);
        } else {
          report.accept(
              "Shard %d has lost the start of its log, and is left out".formatted(groupId));
        }
      }
    }
  }

  private void salvageGroup(int groupId, List<ScannedLog> logs, OfflineLogWriter output) {
    long appliedIndex = appliedIndexes.getOrDefault(groupId, 0L);
    ShardDescriptor shard = map.findShard(groupId);
    GroupSalvage.Result result =
        new GroupSalvage(groupId, logs)
            .writeGroup(
                appliedIndex,
                shard == null ? new Membership(List.of(), List.of()) : shard.membership(),
                shard == null ? 0 : shard.generation(),
                output);
    report.accept(
        "Shard %d is intact through index %d".formatted(groupId, result.lastIndex())
            + (result.lastSeenIndex() > result.lastIndex()
                ? "; the entries through %d are lost unless a peer has them"
                    .formatted(result.lastSeenIndex())
                : "")
            + (result.startIndex() > appliedIndex
                ? "; it needs the state at index %d from a peer or from a split"
                    .formatted(result.startIndex())
                : ""));
  }

  static ScannedLog scanLog(NodeIdentity identity, Path directory) {
    return new ScannedLog(new FileDisk(directory), readOwner(identity, directory));
  }

  /** Also accepts the stamp that the files in {@code directory} had when they were put there. */
  private static StorageOwner readOwner(NodeIdentity identity, Path directory) {
    NodeIdentity earlier =
        Objects.requireNonNullElse(NodeIdentity.readFrom(new FileDisk(directory)), identity);
    return identity.withPreviousStamp(earlier.toStorageOwner().previousStamp()).toStorageOwner();
  }

  private void deleteOutput() throws IOException {
    if (Files.exists(outputDirectory)) {
      MoreFiles.deleteRecursively(outputDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
