package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
final class BootWitnessFileTest {
  private static final BootWitness.Bound BOUND = new BootWitness.Bound(7, new LogPosition(6, 90));

  @TempDir(factory = SharedMemoryFactory.class)
  Path sharedMemory;

  @TempDir Path directory;
  private Path dataDirectory;

  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(BootWitnessFile.SHARED_MEMORY, "epochstream-test");
    }
  }

  @BeforeEach
  void storeBound() throws IOException {
    dataDirectory = Files.createDirectories(directory.resolve("cluster/node"));
    openWitness("boot", 1, 7000).resetBound(4, BOUND);
  }

  @Test
  void nextProcessOfTheNodeFindsTheBound() {
    assertThat(openWitness("boot", 2, 7001).findBound(4)).isNull();
    assertThat(openWitness("boot", 1, 7000).findBound(4)).isEqualTo(BOUND);
  }

  @Test
  void rebootDiscardsTheBound() {
    assertThat(openWitness("later boot", 1, 7000).findBound(4)).isNull();
  }

  @Test
  void cloneAtAnotherAddressSharesNoMemory() {
    BootWitness original = openWitness("boot", 1, 7000);
    BootWitness clone = openWitness("boot", 1, 7001);
    assertThat(clone.findBound(4)).isNull();

    clone.resetBound(4, new BootWitness.Bound(1, LogPosition.ORIGIN));
    assertThat(original.findBound(4)).isEqualTo(BOUND);
    assertThat(openWitness("boot", 1, 7000).findBound(4)).isNull();
  }

  @Test
  void directoryThatOtherUsersCanChangeIsNotUsed() throws IOException {
    Files.setPosixFilePermissions(
        listFiles(sharedMemory).get(0), PosixFilePermissions.fromString("rwxrwxrwx"));

    BootWitness witness = openWitness("boot", 1, 7000);
    assertThat(witness.findBound(4)).isNull();
    assertThat(witness.isEnabled()).isFalse();
  }

  @Test
  void startDeletesTheWitnessOfADeletedCluster() throws IOException {
    Path witnesses = listFiles(sharedMemory).get(0);
    List<Path> oldFiles = listFiles(witnesses);
    Files.delete(dataDirectory);
    Files.delete(directory.resolve("cluster"));
    dataDirectory = Files.createDirectories(directory.resolve("other/node"));

    assertThat(openWitness("boot", 2, 7001).isEnabled()).isTrue();
    assertThat(listFiles(witnesses)).hasSize(2).doesNotContainAnyElementsOf(oldFiles);
  }

  private BootWitness openWitness(String machineBootId, int nodeId, int port) {
    NodeInfo node = new NodeInfo(nodeId, HostAndPort.fromParts("127.0.0.1", port), "machine", "");
    BootWitness witness =
        BootWitnessFile.openWitness(
            sharedMemory, machineBootId, new NodeIdentity("cluster", node, false), dataDirectory);
    witness.enable();
    return witness;
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }
}
