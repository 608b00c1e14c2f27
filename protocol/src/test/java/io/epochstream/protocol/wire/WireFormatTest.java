package io.epochstream.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.VersionRange;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireFormatTest {
  private static final Hello HELLO = new Hello("secret", 25);

  private final List<byte[]> frames = new ArrayList<>();
  private final FrameWriter frameWriter =
      new FrameWriter(Unpooled::buffer, frame -> frames.add(ByteBufUtil.getBytes(frame)));
  private ClientMessageEncoder client = new ClientMessageEncoder(frameWriter);
  private final ServerMessageEncoder server = new ServerMessageEncoder(frameWriter);

  /** Each handler call, as the method's name and arguments. */
  private final List<List<Object>> decodedCalls = new ArrayList<>();

  private final List<List<Object>> expectedCalls = new ArrayList<>();
  private final Map<Object, Object> boundAttempts = new HashMap<>();

  @Property(tries = 300, seed = "1")
  void clientMessagesRoundTrip(@ForAll long seed) {
    encodeClientMessages(new RandomValues(seed));
    decodeClientFrames();
    assertThat(decodedCalls).isEqualTo(expectedCalls);
  }

  @Property(tries = 300, seed = "2")
  void serverMessagesRoundTrip(@ForAll long seed) {
    encodeServerMessages(new RandomValues(seed));
    decodeServerFrames();
    assertThat(decodedCalls).isEqualTo(expectedCalls);
  }

  @Test
  void corruptClientFramesThrowOnlyMalformedDataException() {
    fuzzDecoder(this::encodeClientMessages, this::decodeClientFrames);
  }

  @Test
  void corruptServerFramesThrowOnlyMalformedDataException() {
    fuzzDecoder(this::encodeServerMessages, this::decodeServerFrames);
  }

  @Test
  void versionThreeBytesAreStable() {
    client.writeHello(new Hello("t", 1));
    AttemptId attempt = new AttemptId("s", "p", new Epoch(1, 2, 3), "w");
    client.writeRequest(
        0,
        new Command.Append(attempt, 0, RecordBatch.ofStrings("1")),
        0,
        WireProtocol.NO_PREDECESSOR,
        RequestOptions.DIRECT);
    client.writeRequest(
        1, new Command.Append(attempt, 1, RecordBatch.ofStrings("2")), 0, 0, RequestOptions.DIRECT);
    client.flush();
    for (int requestId = 0; requestId < 100; requestId++) {
      server.writeAppendAck(requestId);
    }
    server.flush();
    assertThat(frames)
        .map(ByteBufUtil::hexDump)
        .containsExactly(
            "010303017401" + "0300017301700102030177" + "80010000020131" + "8401010001020132",
            "460064");
  }

  @Test
  void appendsKeepTheirAttemptWhenHandlesAreReused() {
    encodeHello();
    RandomValues values = new RandomValues(3);
    for (int i = 0; i < 100_000; i++) {
      AttemptId attempt =
          new AttemptId(
              "s" + values.random.nextInt(2 * WireProtocol.MAX_ATTEMPT_HANDLES),
              "p",
              new Epoch(1, 1, 1),
              "w");
      // The first half exhausts the handles; in the second half they also expire.
      long nowNanos = Math.max(0, i - 50_000) * 1_000_000L;
      encodeRequest(
          i,
          i % 10 == 0
              ? new Command.Commit(attempt)
              : new Command.Append(attempt, i, RecordBatch.EMPTY),
          nowNanos);
    }
    client.flush();
    decodeClientFrames();
    assertThat(decodedCalls).isEqualTo(expectedCalls);
    assertThat(frames)
        .hasSizeGreaterThan(1)
        .allMatch(frame -> frame.length < WireProtocol.TARGET_FRAME_BYTES + 100);
  }

  @Test
  void requestBeforeHelloIsMalformed() {
    client.writeRequest(
        0, new Query.Describe("s"), 0, WireProtocol.NO_PREDECESSOR, RequestOptions.DIRECT);
    client.flush();
    assertThatThrownBy(this::decodeClientFrames)
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("HELLO");
    assertThat(decodedCalls).isEmpty();
  }

  @Test
  void otherVersionIsReportedWithoutDecodingItsFields() {
    frames.add(new byte[] {WireProtocol.HELLO, 8, 9, -1, -1});
    decodeClientFrames();
    assertThat(decodedCalls)
        .containsExactly(List.of("onUnsupportedVersions", new VersionRange(8, 9)));
  }

  @Test
  void helloOfALaterReleaseSelectsTheHighestCommonVersion() {
    ClientMessageDecoder decoder =
        new ClientMessageDecoder(
            createRecorder(ClientMessageDecoder.Handler.class), Limits.DEFAULT);

    decoder.decodeFrame(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump("010304017401")));

    assertThat(decodedCalls).containsExactly(List.of("onHello", new Hello("t", 1)));
    assertThat(decoder.getVersion()).isEqualTo(3);
  }

  @Test
  void helloOfAReleasedVersionIsRejected() {
    frames.add(ByteBufUtil.decodeHexDump("0102017401"));

    decodeClientFrames();

    assertThat(decodedCalls)
        .containsExactly(List.of("onUnsupportedVersions", new VersionRange(2, 2)));
  }

  @Test
  void helloDoesNotPrintItsCredential() {
    assertThat(HELLO.toString()).doesNotContain(HELLO.credential());
  }

  private void fuzzDecoder(Consumer<RandomValues> encoder, Runnable decoder) {
    RandomValues values = new RandomValues(4);
    int malformedCount = 0;
    for (int sample = 0; sample < 200; sample++) {
      encoder.accept(values);
      byte[] original = frames.get(0);
      for (int mutation = 0; mutation < 100; mutation++) {
        byte[] corrupt =
            Arrays.copyOf(
                original,
                mutation % 4 == 0 ? values.random.nextInt(1, original.length) : original.length);
        for (int i = 0; i <= mutation % 8; i++) {
          corrupt[values.random.nextInt(corrupt.length)] = (byte) values.random.nextInt();
        }
        frames.set(0, corrupt);
        try {
          decoder.run();
        } catch (MalformedDataException expected) {
          malformedCount++;
        }
      }
    }
    assertThat(malformedCount).isBetween(5_000, 19_000);
  }

  private void clearState() {
    client = new ClientMessageEncoder(frameWriter);
    frames.clear();
    decodedCalls.clear();
    expectedCalls.clear();
  }

  private void encodeHello() {
    clearState();
    client.writeHello(expectCall("onHello", HELLO));
  }

  private void encodeRequest(long requestId, Request request, long nowNanos) {
    long predecessorId = requestId % 2 == 0 ? WireProtocol.NO_PREDECESSOR : requestId / 2;
    RequestOptions options =
        new RequestOptions(
            requestId % 3 == 0,
            requestId % 4 == 0 ? RequestOptions.NO_TIME : 3 - requestId,
            requestId % 5 == 0 ? RequestOptions.NO_TIME : requestId,
            requestId % 7 == 0 ? new ShardTerm(3, requestId) : null);
    client.setTime(nowNanos);
    client.writeRequest(requestId, request, request.getRoutingHash(), predecessorId, options);
    expectedCalls.add(List.of("onRequest", requestId, request, predecessorId, options));
  }

  private void encodeClientMessages(RandomValues values) {
    encodeHello();
    for (long id = 0; id < 8; id++) {
      encodeRequest(id, values.createValue(Request.class), 0);
    }
    encodeRequest(80, values.createValue(Command.Append.class), 0);
    client.writeSubscribe(5, "s", true, 0, 0);
    client.writeSubscribe(6, "s", false, 9, 250);

    client.writeUnsubscribe(5, true);
    client.writePing();
    client.writeRouteRequest(255);
    expectedCalls.addAll(
        List.of(
            List.of("onSubscribe", 5L, "s", true, 0L, 0L),
            List.of("onSubscribe", 6L, "s", false, 9L, 250L),
            List.of("onUnsubscribe", 5L, true),
            List.of("onPing"),
            List.of("onRouteRequest", 255)));
    client.flush();
  }

  private void encodeServerMessages(RandomValues values) {
    clearState();
    server.writeMessageLimit(expectCall("onMessageLimit", 1L << 24));
    server.writeClock(expectCall("onClock", 1234L));
    server.writeWelcome(3, expectCall("onWelcome", "cluster"));
    server.writeBatchingAdvice(expectCall("onBatchingAdvice", new BatchingAdvice(25, 3, 200)));
    server.writeRoutingTable(expectCall("onRoutingTable", values.createValue(RoutingTable.class)));
    server.writeLeader(expectCall("onLeader", values.createValue(ShardLeader.class)));
    server.writeReject(expectCall("onReject", values.createValue(Response.Refused.class)));
    for (long id = 0; id < 16; id++) {
      switch (values.random.nextInt(8)) {
        case 0 ->
            server.writeResponse(
                id, expectCall("onResponse", id, values.createValue(Response.class)));
        case 1 ->
            server.writeChange(
                id, expectCall("onChange", id, values.createValue(StreamChange.class)));
        case 2 ->
            server.writeSubscriptionEnd(
                id, expectCall("onSubscriptionEnd", id, new Response.NotLeader(false)));
        case 3 -> {
          expectedCalls.add(List.of("onPong"));
          server.writePong();
        }
        case 4 -> {} // Leaves a gap in the acknowledged ids.
        default -> server.writeAppendAck(expectCall("onAppendAck", id));
      }
    }
    server.flush();
  }

  private <T> T expectCall(String method, T argument) {
    expectedCalls.add(List.of(method, argument));
    return argument;
  }

  private <T> T expectCall(String method, long id, T argument) {
    expectedCalls.add(List.of(method, id, argument));
    return argument;
  }

  private void decodeClientFrames() {
    ClientMessageDecoder decoder =
        new ClientMessageDecoder(
            createRecorder(ClientMessageDecoder.Handler.class), Limits.DEFAULT);
    frames.forEach(frame -> decoder.decodeFrame(Unpooled.wrappedBuffer(frame)));
  }

  private void decodeServerFrames() {
    ServerMessageDecoder.Handler handler = createRecorder(ServerMessageDecoder.Handler.class);
    frames.forEach(
        frame -> ServerMessageDecoder.decodeFrame(Unpooled.wrappedBuffer(frame), handler));
  }

  private <T> T createRecorder(Class<T> handlerType) {
    return Reflection.newProxy(
        handlerType,
        (proxy, method, arguments) -> {
          List<Object> call = new ArrayList<>(arguments == null ? List.of() : List.of(arguments));
          if (method.getName().equals("onBind")) {
            boundAttempts.put(call.get(0), call.get(1));
            return null;
          }
          if (method.getName().equals("onRequest")) {
            assertThat(boundAttempts.get(call.remove(2)))
                .isSameAs(
                    call.get(1) instanceof Command.AttemptCommand command
                        ? command.attempt()
                        : null);
          }
          call.add(0, method.getName());
          decodedCalls.add(call);
          return null;
        });
  }
}
