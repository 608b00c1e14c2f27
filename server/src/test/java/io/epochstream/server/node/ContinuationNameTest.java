package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.StreamNames;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ContinuationNameTest {
  private static final int MAX_BYTES = Limits.DEFAULT.maxNameBytes();

  @Test
  void namesAtTheLimitContinueAfterARestore(@TempDir Path directory) throws IOException {
    long chainStartedAtMs = System.currentTimeMillis();
    EmbeddedCluster.start(directory, 1, "--io-threads=1").close();
    List<Path> nodes = DirectoryFixtures.listNodeDirectories(directory, 1);
    String generation = StreamNames.pinGeneration("n", "g".repeat(MAX_BYTES - 2));

    try (EmbeddedCluster cluster = ReleasedData.restoreAtFreePorts(nodes, RestorePlan.Kind.BACKUP);
        EpochStreamClient client =
            EpochStreamClient.builder().url(cluster.getUrls().get(0)).build()) {
      URI url = cluster.getUrls().get(0);
      for (String stream :
          List.of("n".repeat(MAX_BYTES), generation, StreamNames.getSideGeneration(generation))) {
        AttemptWriter writer =
            client.openAttempt(
                AttemptSpec.builder(stream, new Epoch(0, 1, 1), System.currentTimeMillis())
                    .chainStartedAtMs(chainStartedAtMs)
                    .build());
        writer.append("1");
        writer.prepare();
        writer.commit();

        String continuation = writer.getId().stream();
        assertThat(continuation).isNotEqualTo(stream);
        String target = "/v1/stream/" + URLEncoder.encode(continuation, UTF_8);
        assertThat(sendRequest(url, "GET", target, "").body()).isEqualTo("[1]");
        String longer = target.replace("/stream/", "/stream/n");
        assertThat(sendRequest(url, "GET", longer, "").statusCode()).isEqualTo(413);
      }
    }
  }
}
