package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LoweredLimitTest {
  private static final String STREAM = "n".repeat(200);
  private static final String RECORD = '"' + "r".repeat(20_000) + '"';
  private static final String[] LOWERED_NAME_LIMIT = {"--io-threads=1", "--max-name-bytes=64"};
  private static final String[] LOWERED_LIMITS = {
    "--io-threads=1",
    "--max-record-bytes=1",
    "--max-request-bytes=16384",
    "--max-staged-bytes=1",
    "--max-active-producers=1"
  };

  @Test
  void decidesReadsAndDeletesStreamAboveLoweredLimits(@TempDir Path directory) throws IOException {
    AttemptId committed;
    AttemptId aborted;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--io-threads=1");
        EpochStreamClient client = createClient(cluster)) {
      committed = prepareAttempt(client, STREAM);
      aborted = prepareAttempt(client, "other");
    }
    List<Path> nodes = DirectoryFixtures.listNodeDirectories(directory, 1);
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, LOWERED_LIMITS);
        EpochStreamClient client = createClient(cluster)) {
      client.getAdmin().sendRequest(new Command.Commit(committed), Response.class).join();
      client.getAdmin().sendRequest(new Command.Abort(aborted, 0), Response.class).join();
    }

    // The shards have now logged the lowered limits.
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, LOWERED_LIMITS)) {
      URI url = cluster.getUrls().get(0);
      String target = "/v1/stream/" + STREAM;
      assertThat(sendRequest(url, "GET", target, "").body()).isEqualTo("[" + RECORD + "]");
      assertThat(sendRequest(url, "GET", "/v1/attempts", "").body()).contains("\"attempts\":[]");
      assertThat(sendRequest(url, "DELETE", target, "").statusCode()).isEqualTo(204);
    }
  }

  @Test
  void loweredNameLimitAppliesOnlyToNewNames(@TempDir Path directory) throws Exception {
    String longName = "p".repeat(100);
    AttemptId committed;
    AttemptId aborted;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, "--io-threads=1");
        EpochStreamClient client = createClient(cluster)) {
      committed = prepareAttempt(client, longName);
      aborted = prepareAttempt(client, longName + "2");
    }
    List<Path> nodes = DirectoryFixtures.listNodeDirectories(directory, 3);

    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, LOWERED_NAME_LIMIT);
        EpochStreamClient client = createClient(cluster)) {
      for (Command command :
          List.of(
              new Command.Abort(new AttemptId(STREAM + "2", "p", new Epoch(0, 1, 1), "w"), 0),
              new Command.Abort(new AttemptId("short", longName, new Epoch(0, 1, 1), "w"), 0),
              new Command.Create(
                  STREAM + "2", "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false),
              new Command.Close(STREAM, 0, longName))) {
        assertThatThrownBy(() -> client.getAdmin().sendRequest(command, Response.class).join())
            .hasMessageContaining("above the limit of 64");
      }
      assertThatThrownBy(() -> prepareAttempt(client, "short"))
          .hasMessageContaining("above the limit of 64");

      client.getAdmin().sendRequest(new Command.Commit(committed), Response.class).join();
      client.getAdmin().sendRequest(new Command.Abort(aborted, 0), Response.class).join();
      client.getAdmin().closeStream(STREAM, 0, "closed").join();
    }

    // The shards have now logged the lowered limit, so only the cluster map has the earlier one.
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, LOWERED_NAME_LIMIT)) {
      String target = "/v1/stream/" + STREAM;
      for (URI url : cluster.getUrls()) {
        assertThat(sendRequest(url, "GET", target, "").body()).isEqualTo("[" + RECORD + "]");
      }
      assertThat(sendRequest(cluster.getUrls().get(0), "DELETE", target, "").statusCode())
          .isEqualTo(204);
    }
  }

  @Test
  void clusterRestoredWithALoweredNameLimitServesTheLongerNames(@TempDir Path directory)
      throws Exception {
    String storeUrl = directory.resolve("objects").toUri().toString();
    Path original = directory.resolve("original");
    String target = "/v1/stream/" + STREAM;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(original, 1, "--io-threads=1")) {
      assertThat(sendRequest(cluster.getUrls().get(0), "PUT", target, "").statusCode())
          .isEqualTo(201);
    }
    RestoredState state;
    try (EmbeddedCluster cluster =
        EmbeddedCluster.startNodes(
            DirectoryFixtures.listNodeDirectories(original, 1),
            "--max-name-bytes=64",
            "--object-store=" + storeUrl)) {
      state =
          await()
              .atMost(Duration.ofMinutes(1))
              .ignoreExceptions()
              .until(
                  () -> new RestoreOptions().planRestore(storeUrl),
                  planned -> planned.highestNameLimit() > 0);
      cluster.stopNode(0);
    }

    Path restored = directory.resolve("restored");
    new FoundingRequest(1, 1).withState(state).writeTo(new FileDisk(restored));
    int port = LoopbackNodes.createNodes(1, 1, 0).get(0).address().getPort();
    List<String> options =
        List.of("--data-dir=" + restored, "--port=" + port, "--max-name-bytes=64");
    try (NodeServer server =
        NodeServer.start(ServerOptions.parse(options), RuntimeDecorator.NONE, failure -> {})) {
      await().atMost(Duration.ofMinutes(1)).until(server::isReady);
      URI url = URI.create("http://127.0.0.1:" + port);
      assertThat(sendRequest(url, "GET", target, "").statusCode()).isEqualTo(200);
      assertThat(sendRequest(url, "PUT", target + "2", "").statusCode()).isEqualTo(413);
    }
  }

  private static EpochStreamClient createClient(EmbeddedCluster cluster) {
    return EpochStreamClient.builder().url(cluster.getUrls().get(0)).build();
  }

  private static AttemptId prepareAttempt(EpochStreamClient client, String producer) {
    AttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(STREAM, new Epoch(0, 1, 1), System.currentTimeMillis())
                .producer(producer)
                .build());
    writer.append(RECORD);
    writer.prepare();
    return writer.getId();
  }
}
