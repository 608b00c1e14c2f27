package io.epochstream.gateway.session;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.RelayedCaller;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.RequestSize;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.shard.overload.AttemptRateLimiter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of one connection, carries them to the shard loop and writes their responses.
 * Owned by the I/O loop, except where noted.
 */
final class SessionRequests {
  // Twice the client's window, which does not count the requests that it abandoned in a failover.
  private static final int MAX_IN_FLIGHT_REQUESTS = 2 * WireProtocol.WINDOW_REQUESTS;
  private static final long MAX_IN_FLIGHT_BYTES = 2L * WireProtocol.WINDOW_BYTES;

  /** Responses for this many bytes are not delayed, because they free the client's buffer. */
  private static final int MAX_DELAYED_BYTES = 256 << 10;

  /** The estimated size of an entry of {@link #unacknowledgedRefusals} and of its barrier. */
  private static final int REFUSAL_BYTES = 192;

  private record BarrierEntry(long streamKey, boolean relayed) {}

  /** Owned by the shard loop. */
  final ResendBarrier shardBarrier = new ResendBarrier();

  final boolean acknowledgesRefusals;
  private final ResendBarrier relayBarrier = new ResendBarrier();
  private final RelayedCaller relayedCaller = new RelayedCaller();

  /** By request id. Unlike a hash table, it shrinks after a burst. */
  private final Map<Long, BarrierEntry> unacknowledgedRefusals = new TreeMap<>();

  private final MemoryAccount account;
  private final SessionGroup group;
  private final SessionOutput output;
  private final Permissions permissions;
  private BoundAttempts attempts = new BoundAttempts();

  /**
   * The least that a request counts in the payload budget. An append can be the only holder of its
   * attempt's names, since its handle may be rebound, so this covers the largest binding.
   */
  private int minPayloadBytes = RequestBudget.REQUEST_OVERHEAD_BYTES;

  private int inFlightCount;
  private long inFlightBytes;
  private long delayedBytes;

  /** Whether a caller waits for one of the delayed responses. */
  private boolean delayedUrgent;

  private boolean closed;

  SessionRequests(
      SessionGroup group,
      SessionOutput output,
      Permissions permissions,
      MemoryAccount account,
      boolean acknowledgesRefusals) {
    this.account = account;
    this.acknowledgesRefusals = acknowledgesRefusals;
    this.group = group;
    this.output = output;
    this.permissions = permissions;
  }

  Permissions getPermissions() {
    return permissions;
  }

  /** Drops the responses of the requests in flight. */
  void close() {
    closed = true;
  }

  void unbindAttempts() {
    attempts = new BoundAttempts();
  }

  /** Checks the names and the permission, which are the same for all appends of the attempt. */
  void bindAttempt(int handle, AttemptId id) {
    minPayloadBytes = Math.max(minPayloadBytes, (int) RequestSize.estimateNameBytes(id));
    attempts.bindAttempt(
        handle,
        id,
        group.validator.validateAttemptId(id) == null
            && permissions.findRefusal(new Command.Append(id, 0, RecordBatch.EMPTY)) == null);
  }

  void submitRequest(
      long requestId, Request request, int handle, RequestOptions options, long receivedNanos) {
    long issuedNanos =
        options.issuedMs() == RequestOptions.NO_TIME && request instanceof Query.Describe
            ? Caller.UNSET
            : output.toIssueNanos(options.issuedMs());
    SessionCall call =
        new SessionCall(
            group, this, requestId, request, issuedNanos, receivedNanos, minPayloadBytes);

    Response.Refused refusal = findRefusal(request, handle);
    if (refusal == null && !tryAcquireBudget(call)) {
      refusal =
          new Response.Refused(
              ErrorCode.OVERLOADED,
              "the node's request buffers cannot hold another " + call.payloadBytes + " bytes");
    }
    if (refusal != null) {

      output.getUrgentEncoder().writeResponse(requestId, refusal);
      return;
    }
    inFlightCount++;
    inFlightBytes += call.costBytes;
    if (options.relayed() && group.relayChannel != null) {
      if (relayBarrier.blocksRequest(request)) {
        finishRelayedCall(call, WireProtocol.PREDECESSOR_REFUSED);
      } else {
        group.relayChannel.send(
            request,
            new Caller(call.issuedNanos, relayedCaller),
            response -> finishRelayedCall(call, response));
      }
    } else if (handle == WireProtocol.NO_HANDLE) {
      call.sendToShard(request.getRoutingHash(), null);
    } else {
      call.sendToShard(attempts.getRoutingHash(handle), attempts.getShardHandle(handle));
    }
  }

  private void finishRelayedCall(SessionCall call, Response response) {

    if (WireProtocol.requiresRefusalAck(response) && call.usesBarrier()) {
      relayBarrier.addRefusal(call.computeStreamKey());
      trackRefusal(call, /* relayed= */ true);
    }
    finishCall(call, response);
  }

  /**
   * Keeps the refusal of {@code call} in its barrier until {@link #acknowledgeRefusal}. A node
   * whose connection memory is full removes it at once, as it keeps no order under any other
   * overload.
   */
  void trackRefusal(SessionCall call, boolean relayed) {
    if (closed) {
      return;
    }
    BarrierEntry entry = new BarrierEntry(call.computeStreamKey(), relayed);
    if (!unacknowledgedRefusals.containsKey(call.requestId) && account.tryAddBytes(REFUSAL_BYTES)) {
      unacknowledgedRefusals.put(call.requestId, entry);
    } else {
      removeBarrierEntry(entry);
    }
  }

  void acknowledgeRefusal(long requestId) {
    BarrierEntry entry = unacknowledgedRefusals.remove(requestId);
    if (entry != null) {
      account.releaseBytes(REFUSAL_BYTES);
      removeBarrierEntry(entry);
    }
  }

  private void removeBarrierEntry(BarrierEntry entry) {
    if (entry.relayed()) {
      relayBarrier.removeRefusal(entry.streamKey());
    } else {
      // Runs after the requests that preceded the acknowledgement.
      group.toShardLoop.execute(() -> shardBarrier.removeRefusal(entry.streamKey()));
    }
  }

  private boolean tryAcquireBudget(SessionCall call) {
    if (call.isTtlRenewal()) {
      call.usesRenewalReserve =
          areBytesExhausted() || !group.budget.tryAcquireBytes(call.payloadBytes);
      return !call.usesRenewalReserve || group.budget.tryAcquireRenewalReserve(call.payloadBytes);
    }
    return call.isOutcome
        ? group.budget.tryAcquireOutcomeBytes(call.payloadBytes)
        : group.budget.tryAcquireBytes(call.payloadBytes);
  }

  private boolean areBytesExhausted() {
    return inFlightBytes >= MAX_IN_FLIGHT_BYTES || group.budget.isFull();
  }

  long loadState() {
    return inFlightCount + (output.acceptsDelay() ? 1L : 0L);
  }

  void finishCall(SessionCall call, Response response) {
    inFlightCount--;
    inFlightBytes -= call.costBytes;
    if (call.isOutcome) {
      group.budget.releaseOutcomeBytes(call.payloadBytes);
    } else if (call.usesRenewalReserve) {
      group.budget.releaseRenewalReserve(call.payloadBytes);
    } else {
      group.budget.releaseBytes(call.payloadBytes);
    }
    if (!closed) {
      writeResponse(call, response);
    }
  }

  private Response.@Nullable Refused findRefusal(Request request, int handle) {
    Response.Refused refusal = checkCapacity(request);
    if (refusal != null) {
      return refusal;
    }
    boolean isAttemptChecked = handle != WireProtocol.NO_HANDLE && attempts.acceptsAppends(handle);
    refusal =
        isAttemptChecked
            ? group.validator.validateWithoutAttemptId((Command.AttemptCommand) request)
            : group.validator.validate(request);
    return refusal != null || (isAttemptChecked && request instanceof Command.Append)
        ? refusal
        : permissions.findRefusal(request);
  }

  /** Outcomes and TTL renewals are exempt from these byte bounds, and have their own. */
  private Response.@Nullable Refused checkCapacity(Request request) {
    if (AttemptRateLimiter.startsWork(request) && !group.tryAdmitAttempt(group.ioLoop.nanoTime())) {
      return AttemptRateLimiter.REFUSAL;
    }
    if (inFlightCount < MAX_IN_FLIGHT_REQUESTS
        && (!areBytesExhausted()
            || request instanceof Command.RenewTtl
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

  private void writeResponse(SessionCall call, Response response) {
    boolean isAck =
        response instanceof Response.Appended appended
            && appended.nextSequence() == call.endSequence;
    BatchingAdvice advice = output.getAdvice();
    int delayMs =
        isAck
            ? Math.max(output.getAckDelayMs(), advice.frameIntervalMs())
            : advice.frameIntervalMs();
    delayedBytes += call.costBytes;
    delayedUrgent |= !isAck;
    FlushPriority priority = delayedUrgent ? FlushPriority.URGENT : FlushPriority.ACKNOWLEDGEMENT;
    // A response waits only for other responses, so the last one ends the delay.
    if (delayMs == 0 || inFlightCount == 0 || delayedBytes >= MAX_DELAYED_BYTES) {
      delayMs = 0;
      delayedBytes = 0;
      delayedUrgent = false;
    }
    if (isAck) {
      output.getEncoder(priority, delayMs).writeAppendAck(call.requestId);
    } else {
      output
          .getEncoder(priority, delayMs)
          .writeResponse(call.requestId, output.admitResponse(response));
    }
    if (response instanceof Response.Committed) {
      group.advisor.recordResponseTime(group.ioLoop.nanoTime() - call.receivedNanos);
    }
  }
}
