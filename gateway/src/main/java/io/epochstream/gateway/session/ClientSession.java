package io.epochstream.gateway.session;

import com.google.common.collect.Lists;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.TailReader;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.VersionRange;
import io.epochstream.protocol.wire.ClientMessageDecoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.RequestSize;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.protocol.wire.ServerMessageEncoder;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.WorkingSet;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's end of one client connection. Owned by the I/O loop. */
final class ClientSession implements ConnectionHandler, ClientMessageDecoder.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

  /** A client that leaves this much unread is disconnected. It then resends and resubscribes. */
  static final long MAX_PENDING_OUTPUT_BYTES = 64L << 20;

  /** Fits a frame, and with the backlog that may precede it also the limit on unread output. */
  private static final long MAX_SNAPSHOT_BYTES = 55L << 20;

  private static final int MAX_HELLO_FRAME_BYTES = 32 << 10;
  private static final long HELLO_TIMEOUT_MS = 30_000;

  private static final int MAX_SUBSCRIPTIONS = 1 << 18;

  /** The estimated size of a handle's objects and array elements, without the text of its names. */
  private static final int BINDING_BYTES = 256;

  private static final Response.Refused SUBSCRIPTION_QUEUE_FULL =
      new Response.Refused(ErrorCode.OVERLOADED, "the node's queue of new subscriptions is full");

  private static final Response.Refused MEMORY_EXHAUSTED =
      new Response.Refused(ErrorCode.OVERLOADED, MemoryAccount.EXHAUSTED_DETAIL);

  private static final Permissions UNAUTHENTICATED =
      request -> new Response.Refused(ErrorCode.UNAUTHENTICATED, "the handshake has not succeeded");

  /** A connection with many changes stays in the CPU cache. */
  private static final WorkingSet NO_WORKING_SET = new WorkingSet();

  static final Response NOT_LEADER = new Response.NotLeader(false);

  private final SessionGroup group;
  private final Connection connection;
  private final @Nullable ClusterChannel relayChannel;
  private final ClientMessageDecoder decoder;
  private final SessionOutput output;
  private final MemoryAccount account;
  private final Map<Long, ChargedSubscription> subscriptions = new HashMap<>();
  private final Function<String, Permissions> authenticator;
  private final BitSet requestedRegions = new BitSet(0);

  /** The charged size of each binding, by handle. */
  private int[] bindingBytes = {};

  private SessionRequests requests;
  private Cancellable closeTimer = () -> {};
  private @Nullable RoutingTable pushedTable;

  private long frameReceivedNanos;
  private long bytesReceivedNanos;
  private boolean frameUrgent;
  private boolean handshakeComplete;
  private boolean closed;

  private record ChargedSubscription(
      Cancellable subscription, @Nullable TailLease lease, int sizeBytes) {
    void cancel(boolean releasesLease) {
      subscription.cancel();
      if (lease != null) {
        lease.stopRenewals(releasesLease);
      }
    }
  }

  ClientSession(
      SessionGroup group,
      Connection connection,
      @Nullable ClusterChannel relayChannel,
      Function<String, Permissions> authenticator) {
    this.relayChannel = relayChannel;
    this.authenticator = authenticator;
    this.group = group;
    this.connection = connection;
    this.decoder = new ClientMessageDecoder(this, group.limits);
    this.account = connection.getMemoryAccount();
    this.output =
        new SessionOutput(
            group, connection, new FrameWriter(connection::allocateFrame, this::sendFrame));
    this.requests = new SessionRequests(group, output, relayChannel, UNAUTHENTICATED);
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
    frameReceivedNanos = group.ioLoop.nanoTime();
    bytesReceivedNanos = frameReceivedNanos;
    frameUrgent = false;
    group.adaptToLoad(frameReceivedNanos);
    try {
      decoder.decodeFrame(frame);
      if (frameUrgent && output.acceptsDelay()) {
        group.advisor.countUrgentFrame();
      }
    } catch (SessionClosedException e) {
      // The remainder of the frame is dropped.
    } catch (MalformedDataException e) {
      rejectConnection("malformed frame: " + e.getMessage());
    }
  }

  @Override
  public void onFrameProgress() {
    bytesReceivedNanos = group.ioLoop.nanoTime();
  }

  /** Ends the decoding of a frame, whose remaining messages would take memory. */
  private static final class SessionClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SessionClosedException() {
      super(null, null, false, false);
    }
  }

  @Override
  public void onClose() {
    closed = true;
    closeTimer.cancel();
    requests.close();
    group.removeSession(this);
    group.responseBudget.removeConnection(connection);
    subscriptions.values().forEach(entry -> entry.cancel(/* releasesLease= */ false));
    subscriptions.clear();
  }

  @Override
  public void onHello(Hello hello) {
    Permissions granted = authenticator.apply(hello.credential());
    long nowMs = group.ioLoop.currentTimeMillis();
    Response.Refused failure = granted.findAuthenticationFailure(nowMs);
    if (failure == null) {
      account.setCredentialHash(MemoryAccount.hashCredential(hello.credential()));
      failure = account.trySetAuthenticated(true) ? null : MEMORY_EXHAUSTED;
    }
    if (failure != null) {
      // Not logged: the detail may quote parts of the token.
      output.sendReject(failure);
      closed = true;
      connection.close();
      return;
    }
    requests = new SessionRequests(group, output, relayChannel, granted);
    connection.setMaxFrameBytes(WireProtocol.getMaxFrameBytes(group.limits));
    closeTimer.cancel();
    if (granted.getExpiresAtMs() != Permissions.NO_EXPIRY) {
      // Without a rejection, so that a client with a newer token reconnects and resends.
      closeTimer = scheduleClose(granted.getExpiresAtMs() - nowMs);
    }
    output.setMaxDelayMs(hello.maxDelayMs());
    group.addSession(this);
  }

  @Override
  public void onUnsupportedVersions(VersionRange offered) {
    rejectConnection(
        "the client speaks protocol version "
            + offered
            + ", but the server supports only version "
            + WireProtocol.VERSIONS);
  }

  private void rejectConnection(String detail) {
    output.sendReject(new Response.Refused(ErrorCode.INVALID_REQUEST, detail));
    closeConnection(detail);
  }

  @Override
  public void onBind(int handle, AttemptId attempt) {
    boolean growsArrays = handle >= bindingBytes.length;
    if (growsArrays) {
      bindingBytes = Arrays.copyOf(bindingBytes, Math.max(16, 2 * handle));
    }
    int sizeBytes = BINDING_BYTES + (int) RequestSize.estimateNameBytes(attempt);
    if (!account.tryAddBytes(sizeBytes - bindingBytes[handle])) {
      // A binding has no response. The client reconnects, and binds only its active attempts.
      output.sendReject(MEMORY_EXHAUSTED);
      closeConnection(MemoryAccount.EXHAUSTED_DETAIL);
      throw new SessionClosedException();
    }
    bindingBytes[handle] = sizeBytes;
    requests.bindAttempt(handle, attempt);
    if (growsArrays) {
      updateWorkingSets();
    }
  }

  private void updateWorkingSets() {
    List<Object> objects = Lists.newArrayList(this);
    decoder.listWorkingSet(objects);
    requests.listWorkingSet(objects);
    connection.setHandlerWorkingSet(objects);
    output.updateWorkingSet(this);
  }

  @Override
  public void onResetHandles() {
    account.releaseBytes(Arrays.stream(bindingBytes).asLongStream().sum());
    bindingBytes = new int[0];
    requests.unbindAttempts();
    updateWorkingSets();
  }

  @Override
  public void onRequest(
      long requestId, Request request, int handle, long predecessorId, RequestOptions options) {
    if (request instanceof Command.Append append) {
      group.advisor.countAppend(append.records().getRecordCount());
    } else {
      frameUrgent |= request instanceof Command;
    }
    requests.submitRequest(requestId, request, handle, predecessorId, options, frameReceivedNanos);
  }

  @Override
  public void onSubscribe(
      long subscriptionId, String stream, boolean provisional, long readerId, long startMs) {
    if (subscriptions.containsKey(subscriptionId)) {
      throw new MalformedDataException("subscription id " + subscriptionId + " is in use");
    }
    Response.Refused refusal =
        subscriptions.size() < MAX_SUBSCRIPTIONS
            ? group.validator.validateStreamName(stream)
            : new Response.Refused(
                ErrorCode.OVERLOADED,
                "the connection already has " + MAX_SUBSCRIPTIONS + " subscriptions");
    Request read = new Query.Describe(stream);
    if (refusal == null) {
      refusal = requests.getPermissions().findRefusal(read);
    }
    ForkRead forkRead =
        refusal != null && refusal.code() == ErrorCode.FORBIDDEN
            ? requests.getPermissions().findForkRead(read)
            : null;
    if (forkRead != null) {
      refusal = null;
    }
    if (refusal == null && group.budget.isSubscriptionQueueFull()) {
      refusal = SUBSCRIPTION_QUEUE_FULL;
    }
    int sizeBytes = ReplicaSubscription.estimateBytes(stream);
    if (refusal == null && !account.tryAddBytes(sizeBytes)) {
      refusal = MEMORY_EXHAUSTED;
    }
    if (refusal != null) {
      endSubscription(subscriptionId, refusal);
      return;
    }
    TailReader reader =
        readerId == Command.RenewTtl.NO_READER
            ? null
            : new TailReader(readerId, output.toIssueNanos(startMs));
    TailLease lease =
        reader == null ? null : new TailLease(group, stream, reader, this::measureSilenceNanos);
    ReplicaSubscription subscription =
        new ReplicaSubscription(group, NO_WORKING_SET) {
          @Override
          void deliverChange(StreamChange change) {
            if (lease != null) {
              lease.onChange(change);
            }
            pushChange(subscriptionId, change);
          }

          @Override
          void onReplicaLost(Response.@Nullable Refused refusal) {
            cancel();
            if (lease == null || refusal != null) {
              endSubscription(subscriptionId, refusal != null ? refusal : NOT_LEADER);
            } else {
              // The entry stays until the client's UNSUBSCRIBE, which stops the renewals.
              lease.followStream();
              output.getUrgentEncoder().writeSubscriptionEnd(subscriptionId, NOT_LEADER);
            }
          }
        };
    subscriptions.put(subscriptionId, new ChargedSubscription(subscription, lease, sizeBytes));
    if (forkRead == null) {
      subscription.start(stream, provisional, reader);
      return;
    }
    // An UNSUBSCRIBE does not end the lookup, so the account does not bound it.
    group.budget.addQueuedSubscriptionBytes(forkRead.estimateBytes());
    group.authorizeForkRead(
        forkRead,
        failure -> {
          group.budget.addQueuedSubscriptionBytes(-forkRead.estimateBytes());
          if (subscription.isCancelled()) {
            return;
          }
          if (failure == null) {
            subscription.start(stream, provisional, reader);
          } else {
            endSubscription(subscriptionId, failure);
          }
        });
  }

  private long measureSilenceNanos() {
    return group.ioLoop.nanoTime() - bytesReceivedNanos;
  }

  @Override
  public void onUnsubscribe(long subscriptionId, boolean releasesLease) {
    ChargedSubscription entry = removeSubscription(subscriptionId);
    if (entry != null) {
      entry.cancel(releasesLease);
    }
  }

  private @Nullable ChargedSubscription removeSubscription(long subscriptionId) {
    ChargedSubscription entry = subscriptions.remove(subscriptionId);
    if (entry != null) {
      account.releaseBytes(entry.sizeBytes());
    }
    return entry;
  }

  @Override
  public void onHeartbeat() {
    output.requestClock();
  }

  @Override
  public void onPing() {
    output.getUrgentEncoder().writePong();
  }

  @Override
  public void onRouteRequest(int region) {
    if (handshakeComplete && !requestedRegions.get(region)) {
      requestedRegions.set(region);
      group.fetchRoutes(
          region,
          table -> {
            requestedRegions.clear(region);
            if (!closed) {
              output.getUrgentEncoder().writeRoutingTable(table);
            }
          });
    }
  }

  private void pushChange(long subscriptionId, StreamChange change) {
    if (closed) {
      return;
    }
    Response.Refused refusal =
        change instanceof StreamChange.Snapshot snapshot ? findSnapshotRefusal(snapshot) : null;
    if (refusal != null) {
      onUnsubscribe(subscriptionId, /* releasesLease= */ false);
      endSubscription(subscriptionId, refusal);
      return;
    }
    // Provisional records wait for a part of the linger, whatever the client's own requests accept.
    ServerMessageEncoder encoder =
        change instanceof StreamChange.Staged
            ? output.getEncoder(
                FlushPriority.PROVISIONAL,
                DelayBudget.computePushDelayMs(group.advisor.getBaseAdvice().lingerMs()))
            : output.getUrgentEncoder();
    encoder.writeChange(subscriptionId, change);
  }

  private Response.@Nullable Refused findSnapshotRefusal(StreamChange.Snapshot snapshot) {
    long encodedBytes = ResponseSize.getEncodedAttemptBytes(snapshot);
    if (encodedBytes > MAX_SNAPSHOT_BYTES) {
      return new Response.Refused(
          ErrorCode.LIMIT_EXCEEDED,
          "the list of the stream's %d undecided attempts has %d bytes, the limit is %d; read the committed view"
              .formatted(snapshot.attempts().size(), encodedBytes, MAX_SNAPSHOT_BYTES));
    }
    return output.hasCapacityFor(ResponseSize.estimateBytes(snapshot))
        ? null
        : ResponseSize.BUFFERS_FULL;
  }

  private void endSubscription(long subscriptionId, Response cause) {
    removeSubscription(subscriptionId);
    output.getUrgentEncoder().writeSubscriptionEnd(subscriptionId, cause);
  }

  /** Sends {@code leaders}, after the welcome and {@code table} if the client lacks those. */
  void pushRoutes(RoutingTable table, Collection<ShardLeader> leaders) {
    if (!handshakeComplete) {
      handshakeComplete = true;
      output.getUrgentEncoder().writeMessageLimit(WireProtocol.getMaxMessageBytes(group.limits));
      output.getUrgentEncoder().writeWelcome(decoder.getVersion(), table.clusterId());
    }
    if (!table.equals(pushedTable)) {
      pushedTable = table;
      output.getUrgentEncoder().writeRoutingTable(table);
    }
    leaders.forEach(output.getUrgentEncoder()::writeLeader);
  }

  private void sendFrame(ByteBuf frame) {
    long pendingBytes = connection.getPendingBytes();
    if (closed || pendingBytes > MAX_PENDING_OUTPUT_BYTES) {
      frame.release();
      closeConnection("the client has left " + pendingBytes + " bytes unread");
    } else {
      boolean mayHaveBacklog = pendingBytes + frame.readableBytes() > ResponseSize.MAX_SMALL_BYTES;
      connection.send(frame);
      if (mayHaveBacklog) {
        group.responseBudget.recordBacklog(connection, pendingBytes);
      }
    }
  }

  private void closeConnection(String reason) {
    if (!closed) {
      LOG.warn("Closing a client connection: {}", reason);
      closed = true;
      connection.close();
    }
  }
}
