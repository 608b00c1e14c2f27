package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Delivers a copy of every transmission of a command after its stream has been deleted. */
class DelayedCopyTest {
  private static final String STREAM = ScriptedClient.STREAM;
  private static final String CONTENT_TYPE = ContentKind.DEFAULT_CONTENT_TYPE;
  private static final RecordBatch RECORD = RecordBatch.ofStrings("1");
  private static final Command CREATE =
      new Command.Create(STREAM, CONTENT_TYPE, Expiry.NEVER, RECORD, false);
  private static final Command DELETE = new Command.Delete(STREAM, 0);

  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);
  private final ScriptedClient observer = new ScriptedClient(cluster);
  private final SimulatedClient sender = cluster.addClient("sender");
  private final RecordingNetwork network = new RecordingNetwork(sender.network);
  private final ClusterChannel channel =
      new RoutingChannel(sender.loop, network, cluster.seeds, ChannelOptions.DEFAULT);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void copyOfACreateDoesNotRecreateTheStream() {
    assertThat(sendCommands(CREATE)).hasOnlyElementsOfType(Response.Written.class);
    assertStreamStaysDeleted();
  }

  @Test
  void copyOfARedundantCreateDoesNotRecreateTheStream() {
    observer.sendRequest(CREATE);
    assertThat(sendCommands(CREATE)).hasOnlyElementsOfType(Response.Written.class);
    assertStreamStaysDeleted();
  }

  static List<Command> listCommands() {
    return List.of(
        DELETE,
        new Command.Close(STREAM, 0, ""),
        new Command.Trim(STREAM, 0, 1),
        createAppend(null),
        createAppend(new PlainProducer("producer", 0, 0)));
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void copyDoesNotChangeTheNextIncarnation(Command command) {
    observer.sendRequest(CREATE);
    assertThat(sendCommands(command)).doesNotHaveAnyElementsOfTypes(Response.Refused.class);
    replaceStream();
    deliverCopies();

    assertStreamIsUnchanged();
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void commandIsDroppedIfItsCallerStopsWaitingBeforeItIsBound(Command command) {
    observer.sendRequest(CREATE);
    Response.Refused refusal = new Response.Refused(ErrorCode.UNAVAILABLE, "disconnected");
    AtomicReference<Response.Refused> guardResult = new AtomicReference<>();
    List<Response> responses = new ArrayList<>();

    sender.loop.execute(
        () -> {
          channel.send(command, Caller.DEFAULT.withGuard(guardResult::get), responses::add);
          guardResult.set(refusal);
        });
    cluster.awaitCondition("the response", () -> !responses.isEmpty());

    assertThat(responses).containsExactly(refusal);
    assertStreamIsUnchanged();
  }

  private void assertStreamIsUnchanged() {
    StreamInfo stream = ((Response.Described) describeStream()).stream();
    assertThat(stream.closed()).isFalse();
    assertThat(stream.firstOffset()).isZero();
    assertThat(stream.nextOffset()).isEqualTo(1);
  }

  @Test
  void pipelinedCommandsKeepTheirOrderWhenTheCachedIncarnationIsStale() {
    sendCommands(CREATE);
    replaceStream();

    List<Response> responses =
        sendCommands(createAppend(null), createAppend(null), DELETE, CREATE, createAppend(null));

    assertThat(responses)
        .<Object>map(
            response ->
                response instanceof Response.Written written
                    ? written.stream().nextOffset()
                    : response)
        .containsExactly(2L, 3L, new Response.Done(), 1L, 2L);
  }

  private static Command createAppend(@Nullable PlainProducer producer) {
    return new Command.PlainAppend(STREAM, CONTENT_TYPE, RECORD, false, null, producer);
  }

  private void assertStreamStaysDeleted() {
    observer.sendRequest(DELETE);
    deliverCopies();
    assertThat(describeStream())
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.STREAM_NOT_FOUND));
  }

  private void replaceStream() {
    observer.sendRequest(DELETE);
    observer.sendRequest(CREATE);
  }

  private void deliverCopies() {
    sender.loop.execute(network::replayConnections);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private Response describeStream() {
    return observer.sendRequest(new Query.Describe(STREAM));
  }

  private List<Response> sendCommands(Command... commands) {
    List<Response> responses = new ArrayList<>();
    sender.loop.execute(
        () -> List.of(commands).forEach(command -> channel.send(command, responses::add)));
    cluster.awaitCondition("the responses", () -> responses.size() == commands.length);
    return responses;
  }
}
