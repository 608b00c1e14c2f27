package io.epochstream.server.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.wire.ClientMessageDecoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.ServerMessageEncoder;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.server.shard.ShardService;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's end of one client connection. Owned by the I/O loop, except where noted. */
final class ClientSession implements ConnectionHandler, ClientMessageDecoder.Handler {
  private static final Logger logger = LoggerFactory.getLogger(ClientSession.class);

  // Twice the client's window, which does not count the requests that it abandoned in a failover.
  static final int MAX_IN_FLIGHT_REQUESTS = 2 * WireProtocol.WINDOW_REQUESTS;
  private static final long MAX_IN_FLIGHT_BYTES = 2L * WireProtocol.WINDOW_BYTES;

  /** A client that leaves this much unread is disconnected. It then resends and resubscribes. */
  static final long MAX_PENDING_OUTPUT_BYTES = 64L << 20;

  private static final int MAX_HELLO_FRAME_BYTES = 32 << 10;
  private static final long HELLO_TIMEOUT_MS = 30_000;
  private static final int MAX_SUBSCRIPTIONS = 1 << 18;
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  /**
   * Acknowledgements for this many bytes are not delayed, because they free the client's buffer.
   */
  private static final int MAX_DELAYED_ACK_BYTES = 256 << 10;

  static final Response NOT_LEADER = new Response.NotLeader(false);

  private final SessionGroup group;
  private final Connection connection;
  private final ClientMessageDecoder decoder;
  private final ServerMessageEncoder encoder;
  private final FlushScheduler.Target flushTarget = new FlushScheduler.Target(this::flushMessages);
  private final Map<Long, SessionSubscription> subscriptions = new HashMap<>();
  private final Function<String, Permissions> authenticator;
  private final BitSet requestedRegions = new BitSet(0);
  private Permissions permissions =
      request -> new Response.Refused(ErrorCode.UNAUTHENTICATED, "the handshake has not succeeded");
  private Cancellable closeTimer = () -> {};
  private boolean delayedAcks;
  private @Nullable RoutingTable pushedTable;
  private int inFlightCount;
  private long inFlightBytes;
  private long delayedAckBytes;
  private boolean welcomed;
  private boolean closed;

  ClientSession(
      SessionGroup group, Connection connection, Function<String, Permissions> authenticator) {
    this.authenticator = authenticator;
    this.group = group;
    this.connection = connection;
    this.decoder = new ClientMessageDecoder(this, group.limits.maxNameBytes());
    this.encoder =
        new ServerMessageEncoder(new FrameWriter(connection::allocateFrame, this::sendFrame));
  }

  /**
   * Bounds the memory and the time that the connection may use before its credential is accepted.
   */
  void limitHandshake() {
    connection.setMaxFrameBytes(MAX_HELLO_FRAME_BYTES);
    closeTimer = scheduleClose(HELLO_TIMEOUT_MS);
  }

  private Cancellable scheduleClose(long delayMs) {
    return group.ioLoop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), connection::close);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (closed) {
      return;
    }
    try {
      decoder.decodeFrame(frame);
    } catch (MalformedDataException e) {
      rejectConnection("malformed frame: " + e.getMessage());
    }
  }

  @Override
  public void onClose() {
    closed = true;
    closeTimer.cancel();
    group.removeSession(this);
    subscriptions.values().forEach(SessionSubscription::cancel);
    subscriptions.clear();
  }

  @Override
  public void onHello(Hello hello) {
    Permissions granted = authenticator.apply(hello.credential());
    long nowMs = group.ioLoop.currentTimeMillis();
    Response.Refused failure = granted.findAuthenticationFailure(nowMs);
    if (failure != null) {
      // Not logged: the detail may quote parts of the token.
      encoder.writeReject(failure);
      encoder.flush();
      closed = true;
      connection.close();
      return;
    }
    permissions = granted;
    connection.setMaxFrameBytes(WireProtocol.getMaxFrameBytes(group.limits));
    closeTimer.cancel();
    if (granted.getExpiresAtMs() != Permissions.NO_EXPIRY) {
      // Without a rejection, so that a client with a newer token reconnects and resends.
      closeTimer = scheduleClose(granted.getExpiresAtMs() - nowMs);
    }
    delayedAcks = hello.delayedAcks();

    group.addSession(this);
  }

  @Override
  public void onUnsupportedVersion(int version) {
    rejectConnection(
        "the client speaks protocol version "
            + version
            + ", but the server supports only version "
            + WireProtocol.VERSION);
  }

  private void rejectConnection(String detail) {
    encoder.writeReject(new Response.Refused(ErrorCode.INVALID_REQUEST, detail));
    encoder.flush();
    closeConnection(detail);
  }

  @Override
  public void onRequest(long requestId, Request request, long routingHash) {
    Response.Refused refusal = checkCapacity(request);
    if (refusal == null) {
      refusal = group.validator.validate(request);
    }
    if (refusal == null) {
      refusal = permissions.findRefusal(request);
    }
    int payloadBytes = WireProtocol.getPayloadBytes(request);
    if (refusal == null && !group.getPayloadBudget().tryAcquire(payloadBytes)) {
      refusal =
          new Response.Refused(
              ErrorCode.OVERLOADED,
              "the node's request buffers cannot hold another " + payloadBytes + " bytes");
    }
    if (refusal != null) {
      getUrgentEncoder().writeResponse(requestId, refusal);
      return;
    }
    int costBytes = WireProtocol.getCostBytes(request) + REQUEST_OVERHEAD_BYTES;
    long endSequence =
        request instanceof Command.Append append
            ? append.sequence() + append.records().getRecordCount()
            : -1;
    inFlightCount++;
    inFlightBytes += costBytes;
    group.addInFlightBytes(costBytes);
    Call call = new Call(requestId, costBytes, payloadBytes, endSequence);
    group.toShardLoop.execute(
        () -> {
          ShardService replica = group.directory.findReplica(routingHash);
          if (replica == null) {
            call.accept(NOT_LEADER);
          } else {
            replica.submit(request, call);
          }
        });
  }

  /** Outcomes are exempt from the byte bounds, so that they keep flowing under overload. */
  private Response.@Nullable Refused checkCapacity(Request request) {
    boolean bytesExhausted = inFlightBytes >= MAX_IN_FLIGHT_BYTES || group.isFull();
    if (inFlightCount < MAX_IN_FLIGHT_REQUESTS
        && (!bytesExhausted
            || request instanceof Command.Commit
            || request instanceof Command.Abort)) {
      return null;
    }
    return new Response.Refused(
        ErrorCode.OVERLOADED,
        "the node's request queue is full; this connection has "
            + inFlightCount
            + " requests of "
            + inFlightBytes
            + " bytes in flight");
  }

  @Override
  public void onSubscribe(long subscriptionId, String stream, boolean provisional) {
    if (subscriptions.containsKey(subscriptionId)) {
      throw new MalformedDataException("subscription id " + subscriptionId + " is in use");
    }
    Response.Refused refusal =
        subscriptions.size() < MAX_SUBSCRIPTIONS
            ? group.validator.validateStreamName(stream)
            : new Response.Refused(
                ErrorCode.OVERLOADED,
                "the connection already has " + MAX_SUBSCRIPTIONS + " subscriptions");
    if (refusal == null) {
      refusal = permissions.findRefusal(new Query.Describe(stream));
    }
    if (refusal != null) {
      endSubscription(subscriptionId, refusal);
      return;
    }
    SessionSubscription subscription = new SessionSubscription(group, this, subscriptionId);
    subscriptions.put(subscriptionId, subscription);
    subscription.start(stream, provisional);
  }

  @Override
  public void onUnsubscribe(long subscriptionId) {
    SessionSubscription subscription = subscriptions.remove(subscriptionId);
    if (subscription != null) {
      subscription.cancel();
    }
  }

  @Override
  public void onPing() {
    getUrgentEncoder().writePong();
  }

  @Override
  public void onRouteRequest(int region) {
    if (welcomed && !requestedRegions.get(region)) {
      requestedRegions.set(region);
      group.fetchRoutes(
          region,
          table -> {
            requestedRegions.clear(region);
            if (!closed) {
              getUrgentEncoder().writeRoutingTable(table);
            }
          });
    }
  }

  void pushChange(long subscriptionId, StreamChange change) {
    if (!closed) {
      getUrgentEncoder().writeChange(subscriptionId, change);
    }
  }

  void endSubscription(long subscriptionId, Response cause) {
    subscriptions.remove(subscriptionId);
    getUrgentEncoder().writeSubscriptionEnd(subscriptionId, cause);
  }

  /** Sends {@code leaders}, after the welcome and {@code table} if the client lacks those. */
  void pushRoutes(RoutingTable table, Collection<ShardLeader> leaders) {
    if (!welcomed) {
      welcomed = true;
      getUrgentEncoder().writeMessageLimit(WireProtocol.getMaxMessageBytes(group.limits));
      getUrgentEncoder().writeWelcome(table.clusterId());
    }
    if (!table.equals(pushedTable)) {
      pushedTable = table;
      getUrgentEncoder().writeRoutingTable(table);
    }
    leaders.forEach(getUrgentEncoder()::writeLeader);
  }

  /** Returns the encoder, for a message that is sent at the end of this loop iteration. */
  private ServerMessageEncoder getUrgentEncoder() {
    group.flushScheduler.scheduleFlush(flushTarget);
    return encoder;
  }

  private void flushMessages() {
    delayedAckBytes = 0;
    encoder.flush();
  }

  private void sendFrame(ByteBuf frame) {
    long pendingBytes = connection.getPendingBytes();
    if (closed || pendingBytes > MAX_PENDING_OUTPUT_BYTES) {
      frame.release();
      closeConnection("the client has left " + pendingBytes + " bytes unread");
    } else {
      connection.send(frame);
    }
  }

  private void closeConnection(String reason) {
    if (!closed) {
      logger.warn("Closing a client connection: {}", reason);
      closed = true;
      connection.close();
    }
  }

  /**
   * One request in flight: it accepts the response on the shard loop, then runs on the I/O loop.
   */
  private final class Call implements Consumer<Response>, Runnable {
    private final long requestId;
    private final int costBytes;
    private final int payloadBytes;
    private final long endSequence;
    private @Nullable Response response;

    Call(long requestId, int costBytes, int payloadBytes, long endSequence) {
      this.requestId = requestId;
      this.costBytes = costBytes;
      this.payloadBytes = payloadBytes;
      this.endSequence = endSequence;
    }

    @Override
    public void accept(Response result) {
      checkState(response == null, "request %s was answered twice", requestId);
      response = result;
      group.toIoLoop.execute(this);
    }

    @Override
    public void run() {
      inFlightCount--;
      inFlightBytes -= costBytes;
      group.addInFlightBytes(-costBytes);
      group.getPayloadBudget().release(payloadBytes);
      if (closed) {
        return;
      }
      if (!(response instanceof Response.Appended appended)
          || appended.nextSequence() != endSequence) {
        getUrgentEncoder().writeResponse(requestId, requireNonNull(response));
        return;
      }
      encoder.writeAppendAck(requestId);
      delayedAckBytes += costBytes;
      if (delayedAcks && delayedAckBytes < MAX_DELAYED_ACK_BYTES) {
        group.flushScheduler.scheduleAckFlush(flushTarget);
      } else {
        group.flushScheduler.scheduleFlush(flushTarget);
      }
    }
  }
}
