package io.epochstream.client.cluster;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.ClientMessageEncoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.ServerMessageDecoder;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection to one node: the handshake, batching and the send window. */
final class NodeConnection implements ConnectionHandler, ServerMessageDecoder.Handler {
  /** The token in an older hello may have expired while the node was paused or unreachable. */
  private static final long MAX_HELLO_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Exceeds the ping interval, so that an idle connection needs no heartbeat. */
  private static final int HEARTBEAT_AFTER_TICKS = 30;

  private static final int EARLY_HEARTBEAT_AFTER_TICKS = 20;

  /** With this many TTL renewals in flight, further ones overtake no other request. */
  private static final int RENEWAL_WINDOW_REQUESTS = WireProtocol.WINDOW_REQUESTS / 4;

  /** A node answers a ping or a heartbeat with its clock at least every 2.5 s. */
  private static final long MAX_LAG_MS = 3_500;

  /** Beyond this unsent output, a further lease renewal would only wait behind the others. */
  private static final int MAX_RENEWAL_BACKLOG_BYTES = 1 << 20;

  /** Closing a socket with unread input resets it, which discards the frames in flight. */
  private static final long CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long HANDLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final long helloNanos;
  private final Topology topology;
  private final Endpoint endpoint;
  private final Connection connection;
  private final ClientMessageEncoder encoder;
  private final FlushTimer flushTimer;
  private final HeldAppends heldAppends;
  private final LivenessMonitor liveness;
  private final NodeClock nodeClock = new NodeClock();

  /** By id. The unsent ones from {@link #nextUnsentId} on form the send queue. */
  private final Long2ObjectMap<PendingRequest> requests = new Long2ObjectOpenHashMap<>(16);

  /** The TTL renewals in the send queue, oldest first. */
  private final Set<PendingRequest> queuedRenewals = new LinkedHashSet<>(0);

  private final Long2ObjectMap<Subscription> subscriptions = new Long2ObjectOpenHashMap<>(0);
  private long lastUseNanos;
  private long nextRequestId;
  private long nextUnsentId;

  private long nextSubscriptionId;
  private int inFlightCount;
  private int inFlightRenewalCount;
  private long inFlightBytes;
  private int largestInFlightBytes;
  private int largestPayloadBytes;
  private boolean windowFull;
  private int ticksSinceHeartbeat;
  private @Nullable Cancellable handleTimer;

  private boolean skipsBackoff;
  private boolean handshakeComplete;
  private @Nullable String closeReason;

  NodeConnection(
      EventLoop loop, Network network, Topology topology, Endpoint endpoint, Hello hello) {
    this.loop = loop;
    this.helloNanos = loop.nanoTime();
    this.lastUseNanos = helloNanos;
    this.liveness = new LivenessMonitor(loop, this);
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

  boolean isReady() {
    return handshakeComplete && closeReason == null;
  }

  void markUsed() {
    liveness.markUsed();
    lastUseNanos = loop.nanoTime();
  }

  /** Returns the time since {@link #markUsed}, or 0 while there are requests or subscriptions. */
  long getUnusedNanos(long nowNanos) {
    return requests.isEmpty() && subscriptions.isEmpty() && heldAppends.isEmpty()
        ? nowNanos - lastUseNanos
        : 0;
  }

  boolean isClosed() {
    return closeReason != null;
  }

  long getSilenceNanos() {
    return liveness.getSilenceNanos();
  }

  /** Returns whether both directions have worked within the last {@code durationNanos}. */
  boolean isVerifiedWithin(long durationNanos) {
    return isReady() && liveness.isVerifiedWithin(durationNanos);
  }

  /** Returns whether no transfer of a large request explains a silence of {@code durationNanos}. */
  boolean isSilentFor(long durationNanos) {
    return liveness.isSilentFor(durationNanos, largestPayloadBytes);
  }

  /** Returns whether the node has not answered for so long that a ping is overdue. */
  boolean isStalled() {
    return liveness.isStalled();
  }

  int findLargestSentPayloadBytes() {
    return requests.values().stream()
        .filter(request -> request.sent)
        .mapToInt(PendingRequest::getPayloadBytes)
        .max()
        .orElse(0);
  }

  /** Explains, for a log line, what {@code request} waits for on this connection. */
  String describeWait(PendingRequest request) {
    return "%s %s, which has %d unanswered requests of %d bytes"
        .formatted(
            request.sent ? "a response from" : "the send window of",
            endpoint.getAddress(),
            inFlightCount,
            inFlightBytes);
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
    if (request.isTtlRenewal()) {
      queuedRenewals.add(request);
    }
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

  /**
   * Removes {@code request}, which is then not sent if still queued, and its response is ignored.
   */
  void removeRequest(PendingRequest request) {
    if (request.held) {
      request.held = false;
    } else {
      requests.remove(request.id);
    }
    request.connection = null;
    if (request.isTtlRenewal()) {
      if (request.sent) {
        inFlightRenewalCount--;
      } else {
        queuedRenewals.remove(request);
      }
    }

    if (request.sent) {
      inFlightBytes -= request.windowBytes;
      if (--inFlightCount == 0) {
        largestInFlightBytes = 0;
        largestPayloadBytes = 0;
      }
      if (windowFull) {
        flushTimer.scheduleImmediateFlush();
      }
    }
  }

  long addSubscription(Subscription subscription, String stream, boolean provisional) {
    long id = nextSubscriptionId++;
    subscriptions.put(id, subscription);
    TailReader reader = subscription.getReader();
    if (!encoder.writeSubscribe(
        id,
        stream,
        provisional,
        reader == null ? Command.RenewTtl.NO_READER : reader.id(),
        reader == null ? 0 : nodeClock.toIssueTimeMs(reader.startNanos()))) {
      loop.execute(() -> onSubscriptionEnd(id, createOversizeRefusal()));
    }
    flushTimer.scheduleImmediateFlush();
    return id;
  }

  /** Returns whether the node's messages are so late that it may have failed unnoticed. */
  boolean isLagging() {
    return isReady() && nodeClock.getLagMs(loop.nanoTime()) > MAX_LAG_MS;
  }

  /** Has the node forward a renewal of the lease of {@code reader}. Its response is ignored. */
  void relayLeaseRenewal(String stream, TailReader reader) {
    if (connection.getPendingBytes() > MAX_RENEWAL_BACKLOG_BYTES) {
      return;
    }
    Request renewal = new Command.RenewTtl(stream, reader.id(), Command.RenewTtl.MAX_LEASE_MS);
    RequestOptions options =
        new RequestOptions(
            /* relayed= */ true,
            nodeClock.toIssueTimeMs(reader.startNanos()),
            RequestOptions.NO_TIME,
            null);
    if (encoder.writeRequest(
        nextRequestId++, renewal, renewal.getRoutingHash(), WireProtocol.NO_PREDECESSOR, options)) {
      liveness.expectReply();
      flushTimer.scheduleImmediateFlush();
    }
  }

  /** Ends the leases before the close, which a node cannot tell from a reset. */
  void releaseLeasesAndClose(String reason) {
    if (isReady() && !subscriptions.isEmpty()) {
      subscriptions.keySet().forEach(id -> encoder.writeUnsubscribe(id, /* releasesLease= */ true));
      encoder.flush();
      closeReason = reason;
      loop.schedule(CLOSE_DELAY_NANOS, connection::close);
    } else {
      close(reason);
    }
  }

  Collection<Subscription> getSubscriptions() {
    return subscriptions.values();
  }

  void removeSubscription(long id, boolean releasesLease) {
    if (subscriptions.remove(id) != null && isReady()) {
      encoder.writeUnsubscribe(id, releasesLease);
      flushTimer.scheduleImmediateFlush();
    }
  }

  private void flushMessages() {
    long nowNanos = flushTimer.startFlush();
    encoder.setTime(nowNanos);
    // A renewal has no order with other requests, and the send queue can outlast its TTL.
    while (!queuedRenewals.isEmpty()
        && inFlightRenewalCount < RENEWAL_WINDOW_REQUESTS
        && isReady()) {
      writeRequest(queuedRenewals.iterator().next(), nowNanos);
    }
    for (; nextUnsentId < nextRequestId && isReady(); nextUnsentId++) {
      windowFull =
          inFlightCount >= WireProtocol.WINDOW_REQUESTS
              || inFlightBytes >= WireProtocol.WINDOW_BYTES;
      if (windowFull) {
        break;
      }
      PendingRequest request = requests.get(nextUnsentId);
      if (request != null && !request.sent) {
        writeRequest(request, nowNanos);
      }
    }
    // An early heartbeat shares this frame, where a due one would need its own.
    if (ticksSinceHeartbeat >= EARLY_HEARTBEAT_AFTER_TICKS && isReady()) {
      writeHeartbeat();
    }
    encoder.flush();
  }

  private void writeRequest(PendingRequest request, long nowNanos) {
    if (request.isTtlRenewal()) {
      queuedRenewals.remove(request);
    }

    RequestPipeline pipeline = request.pipeline;
    liveness.expectReply();
    Validity validity = pipeline.startTransmission(request, nowNanos, inFlightBytes);
    RequestOptions options =
        RequestOptions.of(
            pipeline.needsForwarding(),
            request.sendsIssueTime(nowNanos)
                ? nodeClock.toIssueTimeMs(request.getIssuedNanos())
                : RequestOptions.NO_TIME,
            validity == null
                ? RequestOptions.NO_TIME
                : nodeClock.getLowerBoundMs(validity.endNanos()),
            validity == null ? null : validity.term());
    if (!encoder.writeRequest(
        request.id,
        request.buildRequest(),
        pipeline.getRoutingHash(),
        request.predecessorId,
        options)) {
      pipeline.skipTransmission(request);
      refuseOversizedRequest(request.id);
      return;
    }
    scheduleHandleCheck();
    request.sent = true;
    inFlightCount++;
    inFlightRenewalCount += request.isTtlRenewal() ? 1 : 0;
    request.windowBytes = request.isLookup() ? 0 : request.getCostBytes();
    inFlightBytes += request.windowBytes;
    largestInFlightBytes = Math.max(largestInFlightBytes, request.getCostBytes());
    largestPayloadBytes = Math.max(largestPayloadBytes, request.getPayloadBytes());
  }

  /** Uses its own timer, because the channel's tick does not run while the client is idle. */
  private void scheduleHandleCheck() {
    if (handleTimer == null && encoder.hasSurplusHandles()) {
      handleTimer = loop.schedule(HANDLE_CHECK_INTERVAL_NANOS, this::resetIdleHandles);
    }
  }

  private void resetIdleHandles() {
    handleTimer = null;
    if (isReady()) {
      encoder.resetIdleHandles(loop.nanoTime());
      encoder.flush();
      scheduleHandleCheck();
    }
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
   * @param maxPingDelayNanos shortens the silence before a ping
   */
  void checkLiveness(boolean awaitsPushes, long subscriptionTimeoutNanos, long maxPingDelayNanos) {
    liveness.runTick(
        !requests.isEmpty() || !subscriptions.isEmpty(),
        awaitsPushes || inFlightCount > 0 || !subscriptions.isEmpty(),
        largestInFlightBytes,
        subscriptions.isEmpty()
            ? maxPingDelayNanos
            : Math.min(maxPingDelayNanos, subscriptionTimeoutNanos / 4));
    // The node renews leases only for a live client. Unlike a ping, a heartbeat awaits no response
    // that a backlog could delay. It also draws a TCP reset from a node that has stopped.
    if (!subscriptions.isEmpty() && isReady() && ++ticksSinceHeartbeat >= HEARTBEAT_AFTER_TICKS) {
      writeHeartbeat();
      flushTimer.scheduleImmediateFlush();
    }
  }

  private void writeHeartbeat() {
    ticksSinceHeartbeat = 0;
    encoder.writeHeartbeat();
  }

  void requestRoutes(int region) {
    encoder.writeRouteRequest(region);
    flushTimer.scheduleImmediateFlush();
  }

  void verifyPath() {
    liveness.verifyPath();
  }

  void sendPing() {
    ticksSinceHeartbeat = 0;
    encoder.writePing();
    liveness.expectReply();
    flushTimer.scheduleImmediateFlush();
  }

  void closeWithoutBackoff(String reason) {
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
      liveness.onFrameReceived();
      ServerMessageDecoder.decodeFrame(frame, this);
      liveness.onFrameDecoded();
    }
  }

  @Override
  public void onFrameProgress() {
    liveness.onFrameProgress();
  }

  /** Returns whether a frame that spans several reads is arriving. */
  boolean isReceivingFrame() {
    return liveness.isReceivingFrame();
  }

  @Override
  public void onPong() {
    liveness.onReply();
  }

  @Override
  public void onClock(long clockMs) {
    nodeClock.recordReading(clockMs, loop.nanoTime());
  }

  @Override
  public void onClose() {
    if (handleTimer != null) {
      handleTimer.cancel();
    }
    if (closeReason == null) {
      closeReason = handshakeComplete ? "connection lost" : "connection failed";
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
      handshakeComplete = true;
      // The clock started when the node accepted the connection.
      onClock(0);
      endpoint.recordWelcome();
    } else {
      close("member of another cluster, " + clusterId);
    }
  }

  @Override
  public void onReject(Response.Refused refusal) {
    close(refusal.detail());
    if (loop.nanoTime() - helloNanos <= MAX_HELLO_AGE_NANOS) {
      topology.onReject(refusal, endpoint);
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
    liveness.onReply();
    PendingRequest request = requests.get(requestId);
    if (request != null) {
      request.pipeline.onResponse(request, response);
    }
  }

  @Override
  public void onAppendAck(long requestId) {
    liveness.onReply();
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
      if (cause instanceof Response.NotLeader && subscription.getReader() != null) {
        encoder.writeUnsubscribe(subscriptionId, /* releasesLease= */ false);
        flushTimer.scheduleImmediateFlush();
      }
      subscription.onEnd(cause);
    }
  }
}
