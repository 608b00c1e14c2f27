package io.epochstream.gateway.session;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.RecordValidator;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.shard.AttemptHandle;
import io.epochstream.shard.CachePrefetcher;
import io.epochstream.shard.ShardService;
import io.epochstream.shard.overload.AttemptRateLimiter;
import java.util.function.Consumer;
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

  /** Bounds the time for which the JSON check of one append delays the I/O loop. */
  private static final int MAX_VALIDATED_BYTES = 16 << 10;

  private final SessionGroup group;
  private final SessionOutput output;
  private final Permissions permissions;
  private final BoundAttempts attempts = new BoundAttempts();
  private int inFlightCount;
  private long inFlightBytes;
  private long delayedBytes;

  /** Whether a caller waits for one of the delayed responses. */
  private boolean delayedUrgent;

  private boolean closed;

  SessionRequests(SessionGroup group, SessionOutput output, Permissions permissions) {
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

  void bindAttempt(int handle, AttemptId id) {
    attempts.bindAttempt(handle, id, group.validator.validateAttemptId(id));
  }

  void submitRequest(
      long requestId, Request request, int handle, boolean relayed, long receivedNanos) {
    Call call = new Call(requestId, request, handle, receivedNanos);
    Response.Refused refusal = findRefusal(request, handle);
    if (refusal == null && !group.budget.tryAcquireBytes(call.payloadBytes)) {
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
    if (relayed && group.relayChannel != null) {
      group.relayChannel.send(request, call::finishRequest);
    } else {
      group.toShardLoop.execute(call);
    }
  }

  private Response.@Nullable Refused findRefusal(Request request, int handle) {
    boolean bound = handle != WireProtocol.NO_HANDLE;
    Response.Refused refusal = checkCapacity(request);
    if (refusal == null) {
      refusal = bound ? attempts.findRefusal(handle) : group.validator.validate(request);
    }
    if (refusal == null && bound) {
      refusal = group.validator.validateWithoutAttemptId((Command.AttemptCommand) request);
    }
    return refusal != null ? refusal : permissions.findRefusal(request);
  }

  /** Outcomes are exempt from the byte bounds, so that they keep flowing under overload. */
  private Response.@Nullable Refused checkCapacity(Request request) {
    if (AttemptRateLimiter.startsWork(request) && !group.tryAdmitAttempt(group.ioLoop.nanoTime())) {
      return AttemptRateLimiter.REFUSAL;
    }
    boolean bytesExhausted = inFlightBytes >= MAX_IN_FLIGHT_BYTES || group.budget.isFull();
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

  /**
   * Returns whether {@code request} is a merged append of JSON records. Clients merge for a node
   * whose shard loop is saturated, so the I/O loop checks them, while they are in its CPU's cache.
   */
  private static boolean isMergedJsonAppend(Request request) {
    return request instanceof Command.Append append
        && append.records().getRecordCount() > 1
        && append.records().getSizeBytes() <= MAX_VALIDATED_BYTES
        && RecordValidator.isJson(append.records());
  }

  private void writeResponse(Call call, Response response) {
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

  /**
   * One request in flight. It runs twice: on the shard loop to submit the request, and on the I/O
   * loop once it has accepted the response.
   */
  final class Call implements Consumer<Response>, Runnable {
    final long requestId;
    final long receivedNanos;
    final int costBytes;
    final int payloadBytes;
    final long endSequence;
    private final Request request;
    private final long routingHash;
    private final @Nullable AttemptHandle shardHandle;
    private final boolean isValidatedJson;
    private @Nullable Response response;

    // A copy, so that the shard loop reads no cache line that the I/O loop keeps writing.
    private final SessionGroup sessionGroup = group;

    Call(long requestId, Request request, int handle, long receivedNanos) {
      this.requestId = requestId;
      this.request = request;
      this.receivedNanos = receivedNanos;
      costBytes = WireProtocol.getCostBytes(request) + RequestBudget.REQUEST_OVERHEAD_BYTES;
      payloadBytes = WireProtocol.getPayloadBytes(request);
      endSequence =
          request instanceof Command.Append append
              ? append.sequence() + append.records().getRecordCount()
              : -1;
      boolean bound = handle != WireProtocol.NO_HANDLE;
      routingHash = bound ? attempts.getRoutingHash(handle) : request.getRoutingHash();
      shardHandle = bound ? attempts.getShardHandle(handle) : null;
      isValidatedJson = bound && isMergedJsonAppend(request);
    }

    @Override
    public void run() {
      if (response == null) {
        submitToShard();
      } else {
        group.responseBudget.finishHandOff(response);
        finishRequest(response);
      }
    }

    void addToPrefetcher(CachePrefetcher prefetcher) {
      ShardService replica = sessionGroup.directory.findReplica(routingHash);
      if (replica != null) {
        replica.addToPrefetcher(request, routingHash, shardHandle, prefetcher);
      }
    }

    private void submitToShard() {
      ShardService replica = sessionGroup.directory.findReplica(routingHash);
      if (replica == null) {
        accept(ClientSession.NOT_LEADER);
      } else {
        replica.submit(request, routingHash, shardHandle, isValidatedJson, this);
      }
    }

    @Override
    public void accept(Response result) {
      checkState(response == null, "request %s was answered twice", requestId);
      response =
          result instanceof Response.Appended
              ? result
              : sessionGroup.responseBudget.startHandOff(result);
      sessionGroup.toIoLoop.execute(this);
    }

    private void finishRequest(Response result) {
      inFlightCount--;
      inFlightBytes -= costBytes;
      group.budget.releaseBytes(payloadBytes);
      if (!closed) {
        writeResponse(this, result);
      }
    }
  }
}
