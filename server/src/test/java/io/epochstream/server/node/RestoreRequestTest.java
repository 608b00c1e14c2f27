package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterIds;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.metadata.RestorePlan.AddressChange;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.StorageOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Marks the directory of node 1 of two nodes, whose ports are 1 and 2. */
class RestoreRequestTest {
  @TempDir Path directory;
  private Disk disk;

  @BeforeEach
  void writeDirectory() {
    List<NodeInfo> nodes =
        Stream.of(1, 2)
            .map(id -> new NodeInfo(id, createAddress(id), "machine-" + id, ""))
            .toList();
    disk = new FileDisk(directory);
    new NodeIdentity("cluster", nodes.get(0), false)
        .initializeDisk(disk, InitialPlacement.createClusterMap(nodes, 1, 2).listRecords());
  }

  @Test
  void completeListMayNameANodeThatJoinedLater() throws IOException {
    assertThat(markDirectory(Map.of(1, 11, 2, 2, 3, 13)).readNode(disk).address())
        .isEqualTo(createAddress(11));
  }

  @Test
  void badInputChangesNoFile() {
    Map<String, String> expected = readFiles();

    assertThatThrownBy(() -> markDirectory(Map.of(1, 11, 3, 13)))
        .hasMessageContainingAll("127.0.0.1:3", "OLD=OLD");
    assertThatThrownBy(() -> markDirectory(Map.of(1, 2))).hasMessageContaining("the same address");
    assertThatThrownBy(() -> markDirectory(Map.of(), 1)).hasMessageContaining("names node 1");
    assertThatThrownBy(() -> markDirectory(Map.of(), 9)).hasMessageContaining("[1, 2]");

    assertThat(readFiles()).isEqualTo(expected);
  }

  @Test
  void emptyDirectoryIsRefusedAndStaysEmpty(@TempDir Path emptyDirectory) {
    assertThatThrownBy(
            () ->
                RestoreRequest.markDirectory(
                    emptyDirectory, RestorePlan.Kind.BACKUP, List.of(), List.of()))
        .hasMessageContaining("no valid node.json");
    assertThat(emptyDirectory).isEmptyDirectory();
  }

  @Test
  void directoryOfARunningNodeIsRefused() throws IOException {
    try (DataDirectory running = new DataDirectory(directory)) {
      assertThatThrownBy(() -> markDirectory(Map.of())).hasMessageContaining("is in use");
      assertThat(RestoreRequest.recoverFrom(running.getDisk())).isNull();
    }
  }

  @Test
  void repeatedPermutationChangesNothingAndAnotherListReplacesIt() throws IOException {
    markDirectory(Map.of(1, 2, 2, 1));
    Map<String, String> expected = readFiles();

    assertThat(markDirectory(Map.of(1, 2, 2, 1)).readNode(disk).address())
        .isEqualTo(createAddress(2));
    assertThat(readFiles()).isEqualTo(expected);

    markDirectory(Map.of(1, 5));
    assertThat(requireNonNull(RestoreRequest.recoverFrom(disk)).readNode(disk).address())
        .isEqualTo(createAddress(5));
  }

  @Test
  void markDropsTheEnlistmentThatABackupHolds() throws IOException {
    new EnlistmentFile(disk, () -> {}).storeClusterId("earlier-restore");

    markDirectory(Map.of());

    assertThat(EnlistmentFile.readClusterId(disk)).isEmpty();
  }

  /** Puts back the files that {@code completeRestore} changes after the map, last one first. */
  @ParameterizedTest
  @ValueSource(
      strings = {"cluster.restore cluster.enlisted", "node.json cluster.restore cluster.enlisted"})
  void interruptedCompletionEndsAtTheNextStart(String unchangedNames) throws IOException {
    RestoreRequest request = markDirectory(Map.of(1, 11));
    ControlMessage.Joined joined = enlistNode(request);
    Map<String, byte[]> earlierFiles =
        Stream.of(unchangedNames.split(" "))
            .collect(Collectors.toMap(name -> name, name -> requireNonNull(disk.readFile(name))));
    NodeIdentity expected = RestoreRequest.completeRestore(disk, joined);
    earlierFiles.forEach(disk::replaceFile);

    assertThatThrownBy(() -> markDirectory(Map.of())).hasMessageContaining("already joined");
    assertThat(RestoreRequest.recoverFrom(disk)).isNull();
    assertThat(NodeIdentity.readFrom(disk)).isEqualTo(expected);
  }

  @Test
  void stampOutlastsRestoresAndTheLossOfTheIdentityFile() throws IOException {
    RestoreRequest.completeRestore(disk, enlistNode(markDirectory(Map.of(1, 11))));
    Files.delete(directory.resolve(NodeIdentity.FILE_NAME));

    NodeIdentity identity =
        RestoreRequest.completeRestore(disk, enlistNode(markDirectory(Map.of(11, 12))));

    assertThat(identity.toStorageOwner()).isEqualTo(StorageOwner.of("cluster", 1));
    assertThat(identity.node().address()).isEqualTo(createAddress(12));
  }

  @Test
  void idKeepsTheTokenAudienceAtTheSameAddressesAndTheRestoreIdInAMove() {
    Random random = new Random(1);
    String restoredId =
        ClusterIds.createRestoredId(
            new RestorePlan("cluster", RestorePlan.Kind.BACKUP, List.of()), 3, random);
    List<AddressChange> changes = List.of(new AddressChange(createAddress(1), createAddress(2)));
    String movedId =
        ClusterIds.createRestoredId(
            new RestorePlan(restoredId, RestorePlan.Kind.MOVE, changes), 3, random);

    assertThat(ClusterIds.getRestoreId("cluster")).isZero();
    assertThat(ClusterIds.getBaseId(restoredId)).isEqualTo("cluster");
    assertThat(ClusterIds.getBaseId(movedId)).isNotEqualTo("cluster");
    assertThat(ClusterIds.getRestoreId(movedId))
        .isNotZero()
        .isEqualTo(ClusterIds.getRestoreId(restoredId));
    assertThat(ClusterIds.getFeedId(movedId)).isEqualTo(restoredId);
    assertThat(ClusterIds.getFeedId(restoredId)).isEqualTo(restoredId);
  }

  private ControlMessage.Joined enlistNode(RestoreRequest request) {
    String clusterId = ClusterIds.createRestoredId(request.plan(), 3, new Random());
    new EnlistmentFile(disk, () -> {}).storeClusterId(clusterId);
    return new ControlMessage.Joined(
        clusterId,
        request.readNode(disk),
        MetadataCodec.encodeRecords(request.plan().relocateRecords(ClusterMapFile.readMap(disk))));
  }

  private Map<String, String> readFiles() {
    return disk.listFiles().stream()
        .collect(Collectors.toMap(name -> name, name -> Arrays.toString(disk.readFile(name))));
  }

  private RestoreRequest markDirectory(Map<Integer, Integer> newPorts, Integer... lostNodeIds)
      throws IOException {
    List<AddressChange> changes =
        newPorts.entrySet().stream()
            .map(
                entry ->
                    new AddressChange(
                        createAddress(entry.getKey()), createAddress(entry.getValue())))
            .toList();
    return RestoreRequest.markDirectory(
        directory, RestorePlan.Kind.BACKUP, changes, List.of(lostNodeIds));
  }

  private static HostAndPort createAddress(int port) {
    return HostAndPort.fromParts("127.0.0.1", port);
  }
}
