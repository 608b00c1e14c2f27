package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.List;

/** Sends one request at a time for one stream, and runs the cluster until the response arrives. */
final class ScriptedClient {
  static final String STREAM = "stream";

  private final SimulatedCluster cluster;
  private final SimulatedClient client;

  ScriptedClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = cluster.addClient("client");
  }

  /** Returns a prepared attempt of {@code task}, with one record. */
  AttemptId prepareRecord(long task) {
    AttemptId attempt =
        new AttemptId(STREAM, AttemptId.DEFAULT_PRODUCER, new Epoch(1, task, 1), "writer");
    openAttempt(attempt);
    sendRequest(new Command.Append(attempt, 0, RecordBatch.ofStrings("{}")));
    sendRequest(new Command.Prepare(attempt, 1, false));
    return attempt;
  }

  private void openAttempt(AttemptId attempt) {
    sendRequest(
        new Command.Open(
            attempt,
            client.loop.currentTimeMillis(),
            List.of(),
            0,
            ContentKind.DEFAULT_CONTENT_TYPE,
            ""));
  }

  void createStream(String name, long ttlMs) {
    Expiry expiry = new Expiry(ttlMs, Expiry.UNSET);
    Command create =
        new Command.Create(
            name, ContentKind.DEFAULT_CONTENT_TYPE, expiry, RecordBatch.EMPTY, false);
    assertThat(sendRequest(create)).isInstanceOf(Response.Written.class);
  }

  void commitRecord(long task) {
    assertThat(sendRequest(new Command.Commit(prepareRecord(task))))
        .isEqualTo(new Response.Committed(task - 1, 1));
  }

  /** Returns -1 if the stream's shard is unavailable. */
  long readTailOffset() {
    Response response = sendRequest(new Query.Describe(STREAM));
    if (response instanceof Response.Refused refused) {
      assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE);
      return -1;
    }
    return ((Response.Described) response).stream().nextOffset();
  }

  StreamInfo describeStream(String name) {
    Response response = sendRequest(new Query.Describe(name));
    assertThat(response).isInstanceOf(Response.Described.class);
    return ((Response.Described) response).stream();
  }

  Response sendRequest(Request request) {
    ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
    Response response =
        cluster.awaitResult("a response", client.loop, callback -> channel.send(request, callback));
    channel.close();
    return response;
  }
}
