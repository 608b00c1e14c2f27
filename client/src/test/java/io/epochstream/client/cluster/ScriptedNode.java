package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ClientMessageDecoder;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.runtime.Connection;
import io.epochstream.testsupport.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;

/** The node's end of one connection. It records requests, and the test chooses the responses. */
final class ScriptedNode implements Connection, ClientMessageDecoder.Handler {
  private record Transmission(long requestId, Request request) {}

  final NodeConnection client;
  int relayedRequestCount;
  int handleCount;
  private final ManualLoop loop;
  private final ClientMessageDecoder decoder = new ClientMessageDecoder(this, Limits.DEFAULT);
  private final ArrayDeque<Transmission> unanswered = new ArrayDeque<>();

  ScriptedNode(ManualLoop loop, NodeConnection client) {
    this.loop = loop;
    this.client = client;
  }

  List<Request> getUnansweredRequests() {
    return unanswered.stream().map(Transmission::request).toList();
  }

  /** Answers the oldest unanswered requests, one for each of {@code responses}. */
  void sendResponses(Response... responses) {
    for (Response response : responses) {
      client.onResponse(unanswered.remove().requestId(), response);
    }
    loop.runUntilIdle();
  }

  @Override
  public ByteBuf allocateFrame() {
    return Unpooled.buffer();
  }

  @Override
  public void send(ByteBuf frame) {
    decoder.decodeFrame(frame);
  }

  @Override
  public long getPendingBytes() {
    return 0;
  }

  @Override
  public void close() {
    loop.execute(client::onClose);
  }

  @Override
  public void onRequest(
      long requestId, Request request, int handle, long predecessorId, RequestOptions options) {
    unanswered.add(new Transmission(requestId, request));
    relayedRequestCount += options.relayed() ? 1 : 0;
  }

  @Override
  public void onUnsupportedVersion(int version) {
    throw new AssertionError("the client sent the unsupported version " + version);
  }

  @Override
  public void onHello(Hello hello) {}

  @Override
  public void onBind(int handle, AttemptId attempt) {
    handleCount = Math.max(handleCount, handle + 1);
  }

  @Override
  public void onResetHandles() {
    handleCount = 0;
  }

  @Override
  public void onSubscribe(
      long subscriptionId, String stream, boolean provisional, long readerId, long startMs) {}

  @Override
  public void onUnsubscribe(long subscriptionId, boolean releasesLease) {}

  @Override
  public void onPing() {}

  @Override
  public void onRouteRequest(int region) {}
}
