package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.VersionRange;
import io.epochstream.protocol.wire.ClientMessageDecoder;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Connection;
import io.epochstream.testsupport.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The node's end of one connection. It records requests, and the test chooses the responses. */
final class ScriptedNode implements Connection, ClientMessageDecoder.Handler {
  private record Transmission(
      long requestId, Request request, long predecessorId, RequestOptions options) {}

  final NodeConnection client;
  int relayedRequestCount;
  int handleCount;
  int pingCount;
  private final ManualLoop loop;
  private final Set<Long> deferredIds = new HashSet<>();
  private final ClientMessageDecoder decoder = new ClientMessageDecoder(this, Limits.DEFAULT);
  private final ArrayDeque<Transmission> unanswered = new ArrayDeque<>();

  ScriptedNode(ManualLoop loop, NodeConnection client) {
    this.loop = loop;
    this.client = client;
  }

  List<Request> getUnansweredRequests() {
    return unanswered.stream().map(Transmission::request).toList();
  }

  /**
   * Answers the oldest unanswered requests, one for each of {@code responses}. Like a leader, it
   * also defers their successors.
   */
  void sendResponses(Response... responses) {
    for (Response response : responses) {
      sendResponse(response);
      while (!unanswered.isEmpty() && deferredIds.contains(unanswered.element().predecessorId())) {
        sendResponse(WireProtocol.PREDECESSOR_DEFERRED);
      }
    }
    loop.runUntilIdle();
  }

  /** Answers only the oldest request. */
  void sendResponse(Response response) {
    long requestId = unanswered.remove().requestId();
    if (WireProtocol.defersCommand(response)) {
      deferredIds.add(requestId);
    }
    client.onResponse(requestId, response);
  }

  RequestOptions getOldestOptions() {
    return unanswered.element().options();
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
    unanswered.add(new Transmission(requestId, request, predecessorId, options));
    relayedRequestCount += options.relayed() ? 1 : 0;
  }

  @Override
  public void onUnsupportedVersions(VersionRange offered) {
    throw new AssertionError("the client sent the unsupported versions " + offered);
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
  public void onPing() {
    pingCount++;
  }

  @Override
  public void onRouteRequest(int region) {}
}
