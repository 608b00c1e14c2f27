package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client of a {@link ScriptedCluster}, with logs of what it receives. All times are simulated.
 */
abstract class ChannelFixture {
  static final AttemptId ATTEMPT = new AttemptId("s", "workflow", new Epoch(1, 1, 1), "w");
  static final Command OPEN = new Command.Open(ATTEMPT, 1, List.of(), 0, "application/json", "");
  static final Response OPENED = new Response.Opened(List.of());
  static final Response OVERLOADED = new Response.Refused(ErrorCode.OVERLOADED, "scripted");

  final ScriptedCluster cluster = new ScriptedCluster(1);
  final List<Response> responses = new ArrayList<>();
  final List<StreamChange> changes = new ArrayList<>();
  AsyncClient client = cluster.createClient(ChannelOptions.DEFAULT);
  private final Consumer<Response> callback = responses::add;

  static Command createAppend(long sequence) {
    return new Command.Append(ATTEMPT, sequence, RecordBatch.ofStrings(Long.toString(sequence)));
  }

  final void sendRequests(Request... requests) {
    for (Request request : requests) {
      client.send(request, callback);
    }
  }

  /** Opens {@link #ATTEMPT}, lets the channel become idle and clears the logs. */
  final void openAttempt() {
    sendRequests(OPEN);
    cluster.runForMillis(1000);
    assertThat(responses).containsExactly(OPENED);
    responses.clear();
    cluster.requests.clear();
  }

  final Cancellable subscribeToStream(String stream) {
    return cluster
        .getChannel(client)
        .subscribe(
            stream,
            false,
            new ClusterChannel.Subscriber() {
              @Override
              public void onChange(StreamChange change) {
                changes.add(change);
              }

              @Override
              public void onFailure(Response.Refused refusal) {
                responses.add(refusal);
              }
            });
  }

  final List<ErrorCode> getRefusalCodes() {
    return responses.stream().map(response -> ((Response.Refused) response).code()).toList();
  }
}
