package io.epochstream.gateway.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.epochstream.client.cluster.Caller;
import io.epochstream.core.RecordValidator;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.RequestSize;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.WorkingSet;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AttemptHandle;
import io.epochstream.shard.state.CachePrefetcher;
import io.epochstream.shard.state.ShardService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request in flight. It runs twice: on the shard loop to submit the request, and on the
 * session's loop once it has the response.
 */
final class SessionCall implements Consumer<Response>, RequestContext, Runnable {

  /** Bounds the time for which the JSON check of one append delays the session's loop. */
  private static final int MAX_VALIDATED_BYTES = 16 << 10;

  private final SessionGroup group;
  private final SessionRequests owner;
  private final Request request;
  private final long predecessorId;
  private final RequestOptions options;
  final long requestId;
  final long receivedNanos;

  /** See {@link Caller#issuedNanos}. */
  final long issuedNanos;

  final int costBytes;
  final int payloadBytes;
  final boolean isCommand;
  final boolean isOutcome;
  final long endSequence;
  boolean usesRenewalReserve;

  private long routingHash;
  private @Nullable AttemptHandle shardHandle;
  private boolean isValidatedJson;
  private @Nullable Response response;

  SessionCall(
      SessionGroup group,
      SessionRequests owner,
      long requestId,
      Request request,
      long predecessorId,
      RequestOptions options,
      long issuedNanos,
      long receivedNanos,
      int minPayloadBytes) {
    this.group = group;
    this.owner = owner;
    this.requestId = requestId;
    this.request = request;
    this.predecessorId = predecessorId;
    this.options = options;
    this.receivedNanos = receivedNanos;
    this.issuedNanos = issuedNanos;
    costBytes = WireProtocol.getCostBytes(request) + RequestBudget.REQUEST_OVERHEAD_BYTES;
    payloadBytes = estimatePayloadBytes(request, minPayloadBytes);
    isCommand = request instanceof Command;
    isOutcome = request instanceof Command.Commit || request instanceof Command.Abort;
    endSequence =
        request instanceof Command.Append append
            ? append.sequence() + append.records().getRecordCount()
            : -1;
  }

  /**
   * Returns the size of the records or, if that is larger, of the strings and lists. Their sum
   * could exceed a budget that fits exactly one request.
   */
  private static int estimatePayloadBytes(Request request, int minPayloadBytes) {
    return Math.max(
        Math.max(minPayloadBytes, WireProtocol.getPayloadBytes(request)),
        Ints.saturatedCast(RequestSize.estimateFieldBytes(request)));
  }

  /** Checks an append's records while they are in the CPU's cache, and queues the request. */
  void sendToShard(long routingHash, @Nullable AttemptHandle shardHandle) {
    this.routingHash = routingHash;
    this.shardHandle = shardHandle;
    isValidatedJson =
        request instanceof Command.Append append
            && payloadBytes <= MAX_VALIDATED_BYTES
            && RecordValidator.isJson(append.records());
    group.toShardLoop.execute(this);
  }

  boolean isTtlRenewal() {
    return request instanceof Command.RenewTtl;
  }

  @Override
  public long getAgeNanos(long nowNanos) {
    return issuedNanos == Caller.UNSET ? 0 : nowNanos - issuedNanos;
  }

  @Override
  public int getCostBytes(Request step) {
    return costBytes - RequestBudget.REQUEST_OVERHEAD_BYTES;
  }

  void addToPrefetcher(CachePrefetcher prefetcher) {
    ShardService replica = group.directory.findReplica(routingHash);
    if (replica != null) {
      replica.addToPrefetcher(request, routingHash, shardHandle, prefetcher);
    }
  }

  /** Reads the first object that {@link #finish} needs; see {@link PrefetchingRunner}. */
  long loadState() {
    return owner.loadState();
  }

  WorkingSet getResponseWorkingSet() {
    return owner.getResponseWorkingSet();
  }

  @Override
  public void run() {
    if (response == null) {
      submitToReplica();
    } else {
      group.responseBudget.finishHandOff(response);
      finish(response);
    }
  }

  private void submitToReplica() {
    ShardService replica = group.directory.findReplica(routingHash);
    Response refusal = replica == null ? ClientSession.NOT_LEADER : findOrderRefusal();
    if (refusal != null) {
      accept(refusal);
    } else {
      requireNonNull(replica)
          .submit(request, routingHash, shardHandle, isValidatedJson, this, this);
    }
  }

  @Override
  public Response.@Nullable Refused findOrderRefusal() {
    if (predecessorId != WireProtocol.NO_PREDECESSOR
        && owner.deferredByShard.containsId(predecessorId)) {
      return WireProtocol.PREDECESSOR_DEFERRED;
    }
    ShardTerm term = options.term();
    boolean hasExpired =
        (options.deadlineMs() != RequestOptions.NO_TIME
                && owner.hasClockReached(options.deadlineMs()))
            || (term != null && group.directory.hasTermEnded(routingHash, term));
    return hasExpired ? WireProtocol.TRANSMISSION_EXPIRED : null;
  }

  @Override
  public boolean tryDeferSuccessors() {
    owner.deferredByShard.addId(requestId);
    return true;
  }

  @Override
  public void onExecuted(Response result) {
    // The leader may continue a command for an absent plain name at that name's alias.
    boolean mayContinue =
        request instanceof Command.IncarnationCommand
            && result instanceof Response.Refused refusal
            && refusal.code() == ErrorCode.STREAM_NOT_FOUND;
    if (mayContinue || (WireProtocol.defersCommand(result) && request instanceof Command)) {
      owner.deferredByShard.addId(requestId);
    }
  }

  @Override
  public void accept(Response result) {
    checkState(response == null, "request %s was answered twice", requestId);
    if (result instanceof Response.Appended) {
      response = result;
    } else {
      onExecuted(result);
      response = group.responseBudget.startHandOff(result);
    }
    group.toIoLoop.execute(this);
  }

  private void finish(Response result) {
    owner.finishCall(this, result);
  }
}
