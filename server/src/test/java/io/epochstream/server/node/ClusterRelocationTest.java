package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.FileDisk;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterRelocationTest {
  @TempDir Path directory;

  @BeforeEach
  void writeDirectory() {
    List<NodeInfo> nodes =
        Stream.of(1, 2)
            .map(id -> new NodeInfo(id, createAddress(id), "machine-" + id, ""))
            .toList();
    new NodeIdentity("cluster", nodes.get(0), false)
        .initializeDisk(
            new FileDisk(directory), InitialPlacement.createClusterMap(nodes, 1, 2).listRecords());
  }

  @Test
  void completeListMayNameANodeThatJoinedLater() {
    assertThatCode(() -> relocatePorts(Map.of(1, 11, 2, 12, 3, 13), false))
        .doesNotThrowAnyException();
    assertThat(NodeIdentity.readFrom(new FileDisk(directory)).node().address())
        .isEqualTo(createAddress(11));
  }

  @Test
  void partialListWithAnUnknownAddressNeedsTheOption() throws IOException {
    Map<Integer, Integer> newPorts = Map.of(1, 11, 3, 13);

    assertThatThrownBy(() -> relocatePorts(newPorts, false))
        .hasMessageContainingAll("127.0.0.1:3", "--allow-unknown-addresses");
    assertThat(relocatePorts(newPorts, true).node().address()).isEqualTo(createAddress(11));
  }

  @Test
  void repeatedPermutationChangesNothing() throws IOException {
    NodeIdentity expected = relocatePorts(Map.of(1, 2, 2, 1), false);

    assertThat(relocatePorts(Map.of(1, 2, 2, 1), false)).isEqualTo(expected);
    assertThat(relocatePorts(Map.of(2, 5), false).node().address()).isEqualTo(createAddress(5));
  }

  @Test
  void clusterIdShowsARelocation() throws IOException {
    assertThat(ClusterRelocation.isRelocated(UUID.randomUUID().toString())).isFalse();
    assertThat(ClusterRelocation.isRelocated(relocatePorts(Map.of(1, 11), false).clusterId()))
        .isTrue();
  }

  @Test
  void relocationAfterAFailedFirstStartKeepsTheDirectoryUsable(@TempDir Path clusterDirectory)
      throws Exception {
    List<Path> nodeDirectories = DirectoryFixtures.writeCluster(clusterDirectory, 1, "a");
    Path path = nodeDirectories.get(0);
    HostAndPort first = NodeIdentity.readFrom(new FileDisk(path)).node().address();
    HostAndPort second = createAddress(LoopbackPorts.reserveFreePort());
    HostAndPort third = createAddress(LoopbackPorts.reserveFreePort());
    ClusterRelocation.relocateDirectory(
        path, Map.of(first, second), /* allowsUnknownAddresses= */ false);
    ServerOptions options =
        ServerOptions.parse(List.of("--data-dir=" + path, "--port=" + second.getPort()));
    RuntimeDecorator failingDecorator =
        new RuntimeDecorator() {
          @Override
          public NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
            throw new IllegalStateException(
                "injected failure between opening the store and the log");
          }
        };
    assertThatThrownBy(() -> NodeServer.start(options, failingDecorator, failure -> {}))
        .hasMessageContaining("injected failure");
    LoopbackPorts.releasePort(second.getPort());

    ClusterRelocation.relocateDirectory(
        path, Map.of(second, third), /* allowsUnknownAddresses= */ false);

    KnownIssues.expectFailure(
        "A relocation after a failed first start makes the directory unusable",
        () ->
            assertThatCode(() -> EmbeddedCluster.startNodes(nodeDirectories).close())
                .doesNotThrowAnyException());
  }

  private NodeIdentity relocatePorts(Map<Integer, Integer> newPorts, boolean allowsUnknownAddresses)
      throws IOException {
    Map<HostAndPort, HostAndPort> newAddresses = new HashMap<>();
    newPorts.forEach(
        (oldPort, newPort) -> newAddresses.put(createAddress(oldPort), createAddress(newPort)));
    return ClusterRelocation.relocateDirectory(directory, newAddresses, allowsUnknownAddresses);
  }

  private static HostAndPort createAddress(int port) {
    return HostAndPort.fromParts("127.0.0.1", port);
  }
}
