package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Epoch;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OptionValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--max-streams-per-connection=1000000",
        "--max-streams-per-connection=" + Integer.MAX_VALUE,
        "--max-name-bytes=" + Integer.MAX_VALUE,
        "--checkpoint-bytes=" + Long.MAX_VALUE
      })
  void servesRequestsWithLargeValue(String option, @TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--io-threads=1", option)) {
      ApiClient client = new ApiClient(cluster.getUrls().get(0));
      Epoch epoch = new Epoch(0, 1, 1);
      client.stageRecords("s", epoch, "[1]");
      client.commitAttempt("s", epoch, 1, /* close= */ true);

      assertThat(client.get("/v1/stream/s?padding=" + "x".repeat(70_000)).body()).isEqualTo("[1]");
    }
  }
}
