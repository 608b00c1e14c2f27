package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.FileDisk;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts nodes that belong to no cluster, beside clusters that already run. */
@Timeout(120)
class ClusterDiscoveryTest {
  private final List<CompletableFuture<NodeServer>> servers = new ArrayList<>();
  private final List<HostAndPort> addresses =
      LoopbackNodes.createNodes(3, 3, 0).stream().map(NodeInfo::address).toList();

  @TempDir Path directory;

  @AfterEach
  void stopNodes() {
    servers.forEach(server -> server.thenAccept(NodeServer::close));
  }

  @Test
  void restoredFoundingRequestJoinsTheRunningCluster() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("running"), 3)) {
      cluster.stopNode(0);
      HostAndPort founder = cluster.getAddresses().get(0);
      new FoundingRequest(3, 3).writeTo(new FileDisk(getDataDirectory(founder)));

      startNode(founder, cluster.getAddresses(), "--machine=machine-1");
      startNode(addresses.get(0), cluster.getAddresses(), "--machine=machine-4");
      startNode(addresses.get(1), cluster.getAddresses(), "--machine=machine-5");
      servers.forEach(CompletableFuture::join);

      String expected = fetchStatus(cluster.getAddresses().get(1)).clusterId();
      for (HostAndPort address : List.of(founder, addresses.get(0), addresses.get(1))) {
        assertThat(fetchStatus(address).clusterId()).isEqualTo(expected);
      }
    }
  }

  @Test
  void foundingWaitsForASeedThatMayBelongToACluster() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("stopped"), 1)) {
      cluster.stopNode(0);
      List<HostAndPort> seeds = List.of(addresses.get(0), cluster.getAddresses().get(0));
      new FoundingRequest(1, 1).writeTo(new FileDisk(getDataDirectory(addresses.get(0))));

      for (HostAndPort address : addresses.subList(0, 2)) {
        startNode(address, seeds);
        URI url = URI.create("http://" + address);
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .untilAsserted(
                () ->
                    assertThat(sendRequest(url, "GET", "/readyz", "").body())
                        .contains(seeds.get(1) + "] did not answer"));
        assertThat(sendRequest(url, "GET", "/readyz", "").statusCode()).isEqualTo(503);
        assertThat(sendRequest(url, "GET", "/v1/stream/s", "").body())
            .contains("\"status\":503", "\"code\":\"UNAVAILABLE\"");
        assertThat(sendRequest(url, "GET", "/healthz", "").statusCode()).isEqualTo(200);
      }
      cluster.startNode(0);
      servers.forEach(CompletableFuture::join);

      assertThat(fetchStatus(seeds.get(1)).nodes()).hasSize(3);
    }
  }

  /** The second directory stands for the first on a machine that lacks the volume. */
  @Test
  void newNodeWritesNoBackupInPlaceOfAnUnmountedVolume() throws IOException {
    Path unmounted = directory.resolve("unmounted");
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory.resolve("running"),
            1,
            "--object-store=" + directory.resolve("volume").toUri())) {
      startNode(addresses.get(0), cluster.getAddresses(), "--object-store=" + unmounted.toUri())
          .join();

      assertThat(unmounted).doesNotExist();
    }
  }

  @Test
  void seedsOfTwoClustersRegisterTheNodeInNeither() throws IOException {
    try (EmbeddedCluster first = EmbeddedCluster.start(directory.resolve("first"), 1);
        EmbeddedCluster second = EmbeddedCluster.start(directory.resolve("second"), 1)) {
      List<HostAndPort> seeds = List.of(first.getAddresses().get(0), second.getAddresses().get(0));

      assertThatThrownBy(startNode(addresses.get(0), seeds)::join)
          .hasMessageContaining("--join names nodes of several clusters");
      for (HostAndPort seed : seeds) {
        assertThat(fetchStatus(seed).nodes()).hasSize(1);
      }
    }
  }

  @Test
  void addressOfARunningNodeIsRefused() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("running"), 2)) {
      CompletableFuture<NodeServer> duplicate =
          startNode(
              addresses.get(0),
              cluster.getAddresses(),
              "--advertise=" + cluster.getAddresses().get(0),
              "--machine=machine-1");

      assertThatThrownBy(duplicate::join).hasMessageContaining("another node already runs at");
    }
  }

  @Test
  void restartWithAZoneMovesTheMachineIntoIt() {
    HostAndPort address = addresses.get(0);
    new FoundingRequest(1, 1).writeTo(new FileDisk(getDataDirectory(address)));
    startNode(address, List.of(address)).join().close();

    startNode(address, List.of(address), "--zone=east").join();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> fetchStatus(address).nodes().get(0).zone().equals("east"));
  }

  @Test
  void machineNameStoredInThePosixLocaleMatchesItsOriginal() throws IOException {
    String storedName = "z\uFFFD\uFFFDrich-1";
    HostAndPort address = addresses.get(0);
    List<HostAndPort> seeds = List.of(address);
    new FoundingRequest(1, 1).writeTo(new FileDisk(getDataDirectory(address)));
    startNode(address, seeds, "--machine=" + storedName).join().close();

    assertThatThrownBy(startNode(address, seeds, "--machine=z\u00fcrich-2")::join)
        .hasMessageContaining("belongs to the node with");
    startNode(address, seeds, "--machine=z\u00fcrich-1").join();
    startNode(addresses.get(1), seeds, "--machine=z\u00fcrich-1").join();

    assertThat(fetchStatus(address).nodes().stream().map(node -> node.machine()))
        .containsExactly(storedName, storedName);
  }

  @Test
  void newMachineIsDistinctFromOneStoredInThePosixLocale() throws Exception {
    HostAndPort address = addresses.get(0);
    List<HostAndPort> seeds = List.of(address);
    new FoundingRequest(1, 1).writeTo(new FileDisk(getDataDirectory(address)));
    startNode(address, seeds, "--machine=" + "\uFFFD".repeat(6) + "-1").join().close();
    startNode(address, seeds, "--machine=\u6771\u4eac-1").join();

    startNode(addresses.get(1), seeds, "--machine=\u5927\u962a-1").join();

    List<String> machines =
        fetchStatus(address).nodes().stream().map(node -> node.machine()).toList();
    assertThat(machines).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void newMachineIsDistinctFromOneWhoseOriginalNameIsUnknown() throws Exception {
    HostAndPort address = addresses.get(0);
    List<HostAndPort> seeds = List.of(address);
    new FoundingRequest(1, 1).writeTo(new FileDisk(getDataDirectory(address)));
    startNode(address, seeds, "--machine=" + "\uFFFD".repeat(6) + "-1").join().close();
    startNode(address, seeds, "--machine=\u6771\u4eac-1").join().close();
    startNode(address, seeds).join();

    startNode(addresses.get(1), seeds, "--machine=\u5927\u962a-1").join();

    List<String> machines =
        fetchStatus(address).nodes().stream().map(node -> node.machine()).toList();
    assertThat(machines).hasSize(2);
    KnownIssues.expectFailure(
        "A new machine can be taken for one whose stored name has U+FFFD",
        "Found duplicate(s)",
        () -> assertThat(machines).doesNotHaveDuplicates());
  }

  @Test
  void nodeJoinsUnderTheStoredMachineNameOfAStoppedNode() throws Exception {
    HostAndPort address = addresses.get(0);
    List<HostAndPort> seeds = List.of(address);
    String storedMachine = "\uFFFD".repeat(6) + "-1";
    new FoundingRequest(1, 1).writeTo(new FileDisk(getDataDirectory(address)));
    startNode(address, seeds, "--machine=" + storedMachine).join().close();
    startNode(address, seeds, "--machine=\u6771\u4eac-1").join();
    startNode(addresses.get(1), seeds, "--machine=" + storedMachine).join().close();
    startNode(addresses.get(1), seeds, "--machine=\u5927\u962a-1").join().close();

    startNode(addresses.get(2), seeds, "--machine=\u5927\u962a-1").join();

    List<String> machines =
        fetchStatus(address).nodes().stream().map(node -> node.machine()).toList();
    assertThat(machines).hasSize(3);
    assertThat(machines.get(2)).isEqualTo(machines.get(1));
  }

  private Path getDataDirectory(HostAndPort address) {
    return directory.resolve(Integer.toString(address.getPort()));
  }

  private CompletableFuture<NodeServer> startNode(
      HostAndPort address, List<HostAndPort> seeds, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(
            "--data-dir=" + getDataDirectory(address),
            "--port=" + address.getPort(),
            "--join=" + Joiner.on(',').join(seeds),
            "--io-threads=1"));
    servers.add(
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return NodeServer.start(
                    ServerOptions.parse(arguments), RuntimeDecorator.NONE, failure -> {});
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            task -> new Thread(task).start()));
    return Iterables.getLast(servers);
  }

  private static ClusterStatus fetchStatus(HostAndPort address) throws IOException {
    return new ObjectMapper()
        .readValue(
            sendRequest(URI.create("http://" + address), "GET", "/v1/cluster", "").body(),
            ClusterStatus.class);
  }
}
