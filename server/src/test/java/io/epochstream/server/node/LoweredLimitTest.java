package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LoweredLimitTest {
  private static final String LONG_NAME = "n".repeat(3000);
  private static final String RECORD = '"' + "r".repeat(20_000) + '"';
  private static final String[] LOWERED_LIMITS = {
    "--io-threads=1",
    "--max-name-bytes=64",
    "--max-record-bytes=1",
    "--max-request-bytes=16384",
    "--max-staged-bytes=1",
    "--max-active-producers=1"
  };

  @Test
  void decidesReadsAndDeletesStreamAboveLoweredLimits(@TempDir Path directory) throws IOException {
    AttemptId committed;
    AttemptId aborted;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--max-name-bytes=3000");
        EpochStreamClient client = createClient(cluster)) {
      committed = prepareAttempt(client, LONG_NAME);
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
      String target = "/v1/stream/" + LONG_NAME;
      assertThat(sendRequest(url, "GET", target, "").body()).isEqualTo("[" + RECORD + "]");
      assertThat(sendRequest(url, "GET", "/v1/attempts", "").body()).contains("\"attempts\":[]");
      assertThat(sendRequest(url, "DELETE", target, "").statusCode()).isEqualTo(204);
      assertThat(sendRequest(url, "PUT", target, "").body()).contains("above the limit of 64");
      assertThat(sendRequest(url, "GET", target + "n", "").body()).contains("LIMIT_EXCEEDED");
    }
  }

  @Test
  void rebuiltNodeReadsStreamAboveLoweredLimit(@TempDir Path directory) throws Exception {
    String target = "/v1/stream/" + LONG_NAME;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, "--max-name-bytes=3000")) {
      assertThat(sendRequest(cluster.getUrls().get(0), "PUT", target, "x").statusCode())
          .isEqualTo(201);
    }
    List<Path> nodes = DirectoryFixtures.listNodeDirectories(directory, 3);
    new Quarantine(nodes.get(0)).addEntry(Quarantine.Kind.DAMAGED, "test");

    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, LOWERED_LIMITS)) {
      String body = sendRequest(cluster.getUrls().get(0), "GET", target, "").body();
      KnownIssues.expectFailure(
          "A new node refuses names above a lowered limit until its next start",
          () -> assertThat(body).doesNotContain("LIMIT_EXCEEDED"));
    }
  }

  private static EpochStreamClient createClient(EmbeddedCluster cluster) {
    return EpochStreamClient.builder().url(cluster.getUrls().get(0)).build();
  }

  private static AttemptId prepareAttempt(EpochStreamClient client, String producer) {
    AttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(LONG_NAME, new Epoch(0, 1, 1), System.currentTimeMillis())
                .producer(producer)
                .build());
    writer.append(RECORD);
    writer.prepare();
    return writer.getId();
  }
}
