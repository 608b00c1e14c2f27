package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncAttemptWriter;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.Outcome;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostCommitOrderTest {
  private static final int CHILD_COUNT = 2 * Response.Opened.MAX_LISTED_ATTEMPTS + 1;

  @Test
  void parentFollowsMoreLostCommitsThanOneReplyLists() {
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(1, ScaleSimulation.createSettings(3, 1, 1))) {
      SimulatedClient host = cluster.addClient("worker");
      AsyncClient client =
          new AsyncClient(
              host.loop, host.openChannel(ChannelOptions.DEFAULT), attempt -> Outcome.COMPLETED);

      Response.Committed committed =
          cluster.awaitResult(
              "the parent's commit",
              host.loop,
              callback -> {
                // All children open before any prepares, so that their own replies list nothing.
                List<AsyncAttemptWriter> children =
                    IntStream.range(0, CHILD_COUNT)
                        .mapToObj(index -> stageRecord(host, client, "child/" + index))
                        .toList();
                var unused =
                    CompletableFuture.allOf(
                            children.stream()
                                .map(child -> child.prepare(false))
                                .toArray(CompletableFuture<?>[]::new))
                        .thenApply(done -> stageRecord(host, client, AttemptId.DEFAULT_PRODUCER))
                        .thenCompose(
                            parent -> parent.prepare(false).thenCompose(done -> parent.commit()))
                        .thenAccept(callback);
              });

      assertThat(committed.offset()).isEqualTo(CHILD_COUNT);
    }
  }

  private static AsyncAttemptWriter stageRecord(
      SimulatedClient host, AsyncClient client, String producer) {
    AttemptSpec spec =
        AttemptSpec.builder("stream", new Epoch(1, 1, 1), host.loop.currentTimeMillis())
            .producer(producer)
            .build();
    AsyncAttemptWriter writer = client.openAttempt(spec, new AttemptListener() {});
    assertThat(writer.tryAppend(RecordBatch.ofStrings("{}"))).isTrue();
    return writer;
  }
}
