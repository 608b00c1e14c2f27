package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The I/O loop checks some appends for the shard loop. */
class JsonValidationTest {
  @Test
  void validAppendDoesNotExemptTheNextOneOfItsAttempt() {
    try (SimulatedCluster cluster = ClusterFixture.startCluster(1)) {
      SimulatedClient client = cluster.addClient("client");
      ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
      Function<Command, Response> sender =
          command ->
              cluster.awaitResult(
                  "a response", client.loop, callback -> channel.send(command, callback));
      AttemptId id = new AttemptId("chat", AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), "w");
      long nowMs = client.loop.currentTimeMillis();
      assertThat(
              sender.apply(
                  new Command.Open(id, nowMs, List.of(), 0, ContentKind.DEFAULT_CONTENT_TYPE, "")))
          .isInstanceOf(Response.Opened.class);

      assertThat(sender.apply(new Command.Append(id, 0, RecordBatch.ofStrings("1", "2"))))
          .isEqualTo(new Response.Appended(2));
      assertThat(sender.apply(new Command.Append(id, 2, RecordBatch.ofStrings("3", "4,5"))))
          .isInstanceOfSatisfying(
              Response.Refused.class,
              refusal -> assertThat(refusal.detail()).contains("record 1 is not", "byte 1 of 3"));
    }
  }
}
