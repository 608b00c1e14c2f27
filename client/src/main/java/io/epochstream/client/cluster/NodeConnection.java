package io.epochstream.client.cluster;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.ClientMessageEncoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.ServerMessageDecoder;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection to one node: the handshake, batching, the send window and liveness probes. */
final class NodeConnection implements ConnectionHandler, ServerMessageDecoder.Handler {
  static final int CLOSE_UNUSED_AFTER_TICKS = 1200;
  private static final int PING_AFTER_TICKS = 20;
  private static final int CLOSE_AFTER_TICKS = 80;

  // See verifyPath.
  private static final long STALE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int REPLACE_STALE_AFTER_TICKS = 3;

  /** The slowest transfer of one large message that does not count as silence: 160 KiB/s. */
  private static final int MIN_BYTES_PER_TICK = 8 << 10;

  /** The token in an older hello may have expired while the node was paused or unreachable. */
  private static final long MAX_HELLO_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final long helloNanos;
  private final Topology topology;
  private final Endpoint endpoint;
  private final Connection connection;
  private final ClientMessageEncoder encoder;
  private final FlushTimer flushTimer;
  private final HeldAppends heldAppends;
  private final OpenPacer openPacer = new OpenPacer();

  /** By id. Those from {@link #nextUnsentId} on form the send queue. */
  private final Long2ObjectMap<PendingRequest> requests = new Long2ObjectOpenHashMap<>(16);

  private final Long2ObjectMap<Subscription> subscriptions = new Long2ObjectOpenHashMap<>(0);
  private long nextRequestId;
  private long nextUnsentId;
  private long nextSubscriptionId;
  private int inFlightCount;
  private long inFlightBytes;
  private int largestInFlightBytes;
  private boolean windowFull;

  /** Counts ticks and not time, so that a pause of this process is not blamed on the node. */
  private int silentTicks;

  private int unusedTicks;

  /** The requests and pings that were sent and have no reply yet, including abandoned ones. */
  private int unansweredCount;

  /** The latest time at which neither direction was stalled. */
  private long verifiedNanos;

  /** The ticks until this connection is replaced unless a frame arrives, or 0. */
  private int replacementTicks;

  private boolean skipsBackoff;
  private boolean welcomed;
  private @Nullable String closeReason;

  NodeConnection(
      EventLoop loop, Network network, Topology topology, Endpoint endpoint, Hello hello) {
    this.loop = loop;
    this.helloNanos = loop.nanoTime();
    this.verifiedNanos = helloNanos;
    this.topology = topology;
    this.endpoint = endpoint;
    this.flushTimer = new FlushTimer(loop, this::flushMessages);
    this.heldAppends = new HeldAppends(loop, this);
    this.connection = network.connect(endpoint.getAddress(), Service.CLIENT, this);
    this.encoder =
        new ClientMessageEncoder(new FrameWriter(connection::allocateFrame, connection::send));
    encoder.writeHello(hello);
    encoder.flush();
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  OpenPacer getOpenPacer() {
    return openPacer;
  }

  boolean isReady() {
    return welcomed && closeReason == null;
  }

  void markUsed() {
    unusedTicks = 0;
  }

  long getSilenceNanos() {
    return silentTicks * RoutingChannel.TICK_NANOS;
  }

  /** Holds or enqueues an append that was just issued. */
  void addAppend(PendingRequest append) {
    if (!append.isSmallAppend()
        || flushTimer.isIdle(append.startNanos)
        || !heldAppends.tryHold(append)) {
      enqueueRequest(append, /* mayLinger= */ true);
    }
  }

  void releaseAppend(PendingRequest append) {
    heldAppends.releaseRequest(append);
  }

  void enqueueRequest(PendingRequest request, boolean mayLinger) {
    request.connection = this;
    request.sent = false;
    request.id = nextRequestId++;
    requests.put(request.id, request);
    flushTimer.addRequest(request.startNanos, mayLinger);
    flushTimer.addQueuedBytes(request.getCostBytes());
  }

  /** Accounts for records that were merged into a queued append. */
  void addLingeringBytes(int byteCount) {
    flushTimer.addQueuedBytes(byteCount);
  }

  /** Ends the delay of the queued requests. */
  void flushRequests() {
    heldAppends.releaseAll();
    if (nextUnsentId < nextRequestId) {
      flushTimer.scheduleImmediateFlush();
    }
  }

  /** Forgets {@code request}: it is not sent if still queued, and its response is ignored. */
  void removeRequest(PendingRequest request) {
    if (request.held) {
      request.held = false;
    } else {
      requests.remove(request.id);
    }
    request.connection = null;
    if (request.sent) {
      inFlightBytes -= request.getCostBytes();
      if (--inFlightCount == 0) {
        largestInFlightBytes = 0;
      }
      if (windowFull) {
        flushTimer.scheduleImmediateFlush();
      }
    }
  }

  long addSubscription(Subscription subscription, String stream, boolean provisional) {
    long id = nextSubscriptionId++;
    subscriptions.put(id, subscription);
    if (!encoder.writeSubscribe(id, stream, provisional)) {
      loop.execute(() -> onSubscriptionEnd(id, createOversizeRefusal()));
    }
    flushTimer.scheduleImmediateFlush();
    return id;
  }

  void removeSubscription(long id) {
    if (subscriptions.remove(id) != null && isReady()) {
      encoder.writeUnsubscribe(id);
      flushTimer.scheduleImmediateFlush();
    }
  }

  private void flushMessages() {
    encoder.setTime(flushTimer.startFlush());
    for (; nextUnsentId < nextRequestId && isReady(); nextUnsentId++) {
      windowFull =
          inFlightCount >= WireProtocol.WINDOW_REQUESTS
              || inFlightBytes >= WireProtocol.WINDOW_BYTES;
      if (windowFull) {
        break;
      }
      PendingRequest request = requests.get(nextUnsentId);
      if (request != null) {
        RequestPipeline pipeline = request.pipeline;
        unansweredCount++;
        if (!encoder.writeRequest(
            request.id, request.buildRequest(), pipeline.getRoutingHash(), pipeline.isRelayed())) {
          refuseOversizedRequest(request.id);
          continue;
        }
        request.sent = true;
        inFlightCount++;
        inFlightBytes += request.getCostBytes();
        largestInFlightBytes = Math.max(largestInFlightBytes, request.getCostBytes());
      }
    }
    encoder.flush();
  }

  /** Answers locally, because the node would close the connection and the request be resent. */
  private void refuseOversizedRequest(long requestId) {
    loop.execute(() -> onResponse(requestId, createOversizeRefusal()));
  }

  private Response createOversizeRefusal() {
    return new Response.Refused(
        ErrorCode.LIMIT_EXCEEDED,
        "the encoded request exceeds the node's limit of "
            + encoder.getMaxMessageBytes()
            + " bytes");
  }

  /**
   * Closes a half-open, stalled or unused connection. Leaving a failed leader does not depend on
   * it.
   *
   * @param awaitsPushes whether silence matters even if no request is in flight
   */
  void checkLiveness(boolean awaitsPushes) {
    if (requests.isEmpty() && subscriptions.isEmpty() && ++unusedTicks > CLOSE_UNUSED_AFTER_TICKS) {
      closeWithoutBackoff("unused");
      return;
    }
    if (replacementTicks > 0 && --replacementTicks == 0) {
      closeWithoutBackoff("silent although its node leads");
      return;
    }
    if (!awaitsPushes && inFlightCount == 0) {
      return;
    }
    if (++silentTicks == PING_AFTER_TICKS) {
      sendPing();
    } else if (silentTicks > CLOSE_AFTER_TICKS + largestInFlightBytes / MIN_BYTES_PER_TICK) {
      close("silent for " + TimeUnit.NANOSECONDS.toMillis(getSilenceNanos()) + " ms");
    }
  }

  void requestRoutes(int region) {
    encoder.writeRouteRequest(region);
    flushTimer.scheduleImmediateFlush();
  }

  /**
   * Replaces this connection unless its node, which is known to lead, answers soon. If the node has
   * restarted after a power loss, the ping draws a reset. After a partition, either direction may
   * be in TCP's retransmission backoff for as long as the partition lasted, and only a new
   * connection is prompt. One that has worked recently is kept, so that a busy leader does not lose
   * its clients.
   */
  void verifyPath() {
    if (replacementTicks == 0 && loop.nanoTime() - verifiedNanos > STALE_AFTER_NANOS) {
      sendPing();
      replacementTicks = REPLACE_STALE_AFTER_TICKS;
    }
  }

  private void sendPing() {
    encoder.writePing();
    unansweredCount++;
    flushTimer.scheduleImmediateFlush();
  }

  private void closeWithoutBackoff(String reason) {
    skipsBackoff = true;
    close(reason);
  }

  void close(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      connection.close();
    }
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (closeReason == null) {
      silentTicks = 0;
      int awaitedCount = unansweredCount;
      if (awaitedCount == 0) {
        markVerified();
      }
      ServerMessageDecoder.decodeFrame(frame, this);
      if (unansweredCount < awaitedCount) {
        markVerified();
      }
    }
  }

  private void markVerified() {
    verifiedNanos = loop.nanoTime();
    replacementTicks = 0;
  }

  @Override
  public void onPong() {
    unansweredCount--;
  }

  @Override
  public void onClose() {
    if (closeReason == null) {
      closeReason = welcomed ? "connection lost" : "connection failed";
    }
    endpoint.recordFailure(closeReason, loop);
    if (skipsBackoff) {
      endpoint.resetBackoff();
    }
    topology.onConnectionClosed(this);
  }

  @Override
  public void onMessageLimit(long maxMessageBytes) {
    encoder.setMaxMessageBytes(maxMessageBytes);
  }

  @Override
  public void onBatchingAdvice(BatchingAdvice advice) {
    flushTimer.setAdvice(advice);
    heldAppends.setAdvice(advice);
  }

  @Override
  public void onWelcome(String clusterId) {
    if (topology.acceptWelcome(clusterId)) {
      welcomed = true;
      endpoint.resetBackoff();
    } else {
      close("member of another cluster, " + clusterId);
    }
  }

  @Override
  public void onReject(Response.Refused refusal) {
    close(refusal.detail());
    if (loop.nanoTime() - helloNanos <= MAX_HELLO_AGE_NANOS) {
      topology.onReject(refusal);
    }
  }

  @Override
  public void onRoutingTable(RoutingTable table) {
    if (isReady()) {
      topology.onRoutingTable(table);
    }
  }

  @Override
  public void onLeader(ShardLeader leader) {
    if (isReady()) {
      topology.onLeader(leader, endpoint);
    }
  }

  @Override
  public void onResponse(long requestId, Response response) {
    unansweredCount--;
    PendingRequest request = requests.get(requestId);
    if (request != null) {
      request.pipeline.onResponse(request, response);
    }
  }

  @Override
  public void onAppendAck(long requestId) {
    unansweredCount--;
    PendingRequest request = requests.get(requestId);
    if (request != null) {
      request.pipeline.onResponse(request, new Response.Appended(request.getEndSequence()));
    }
  }

  @Override
  public void onChange(long subscriptionId, StreamChange change) {
    Subscription subscription = subscriptions.get(subscriptionId);
    if (subscription != null) {
      subscription.onChange(change);
    }
  }

  @Override
  public void onSubscriptionEnd(long subscriptionId, Response cause) {
    Subscription subscription = subscriptions.remove(subscriptionId);
    if (subscription != null) {
      subscription.onEnd(cause);
    }
  }
}
