package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.FileDisk;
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
