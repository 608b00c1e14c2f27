package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.FileDisk;
import io.epochstream.testsupport.BootWitnessFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Real nodes that may never become ready by themselves, and the rounds of a rebuild over HTTP. */
final class RebuildFixture implements AutoCloseable {
  private final List<NodeServer> servers = new ArrayList<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final URI url;

  /** Starts {@code nodes} as after a reboot, of which the first gets the requests. */
  RebuildFixture(List<Path> nodes) throws IOException {
    url =
        URI.create("http://" + NodeIdentity.readFrom(new FileDisk(nodes.get(0))).node().address());
    for (Path node : nodes) {
      BootWitnessFiles.deleteWitnesses(node.resolve(".."));
    }
    for (Path node : nodes) {
      int port = NodeIdentity.readFrom(new FileDisk(node)).node().address().getPort();
      servers.add(
          NodeServer.start(
              ServerOptions.parse(
                  List.of("--data-dir=" + node, "--port=" + port, "--io-threads=1")),
              RuntimeDecorator.NONE,
              failures::add));
    }
  }

  /** Returns the exceptions that would have stopped or restarted a node. */
  List<Throwable> getFailures() {
    return List.copyOf(failures);
  }

  URI getUrl() {
    return url;
  }

  /** Repeats rounds until one ends the rebuild. Returns all their ranges and notes. */
  @CanIgnoreReturnValue
  static RebuildReport runRebuild(URI url, String query) {
    List<RebuildReport> reports = new ArrayList<>();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              HttpResponse<String> response =
                  DirectoryFixtures.sendRequest(url, "POST", "/v1/cluster/rebuild?" + query, "");
              assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
              reports.add(new ObjectMapper().readValue(response.body(), RebuildReport.class));
              return Iterables.getLast(reports).state() != RebuildReport.State.IN_PROGRESS;
            });
    RebuildReport last = Iterables.getLast(reports);
    return new RebuildReport(
        last.state(),
        last.detail(),
        reports.stream()
            .flatMap(report -> report.ranges().stream())
            .filter(range -> !range.controller())
            .toList(),
        last.stoppedReplicas(),
        reports.stream().flatMap(report -> report.notes().stream()).toList());
  }

  /** Rebuilds with the parameters in {@code query}, and waits until all nodes are ready. */
  @CanIgnoreReturnValue
  RebuildReport rebuild(String query) {
    RebuildReport report = runRebuild(url, "acceptDataLoss=true&" + query);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> servers.stream().allMatch(NodeServer::isReady));
    return report;
  }

  /**
   * Runs rounds until the rebuild is complete. Returns false if a node fails first, as it does
   * before it quarantines its store.
   */
  boolean tryRebuild(String query) {
    String target = "/v1/cluster/rebuild?acceptDataLoss=true&" + query;
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(
            () ->
                !failures.isEmpty()
                    || DirectoryFixtures.sendRequest(url, "POST", target, "")
                        .body()
                        .contains(RebuildReport.State.COMPLETE.name()));
    return failures.isEmpty();
  }

  /** Leaves the marker of a read that has found damage in the store of {@code node}. */
  static void markStoreCorrupt(Path node) throws IOException {
    Files.writeString(
        node.resolve(DataDirectory.STORE_NAME).resolve(CorruptionMarker.FILE_NAME), "checksum");
  }

  @Override
  public void close() {
    servers.forEach(NodeServer::close);
  }
}
