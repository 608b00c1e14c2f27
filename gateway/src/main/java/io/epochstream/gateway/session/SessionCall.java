package io.epochstream.gateway.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.RecordValidator;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.shard.AttemptHandle;
import io.epochstream.shard.CachePrefetcher;
import io.epochstream.shard.ShardService;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request in flight. It runs twice: on the shard loop to submit the request, and on the
 * session's loop once it has the response. It then returns to its group's pool, so that an append
 * allocates neither a call nor an array.
 */
final class SessionCall implements Consumer<Response>, Runnable {
  private static final int RECORD_BUFFER_BYTES = 1 << 10;

  /** Bounds the time for which the JSON check of one append delays the session's loop. */
  private static final int MAX_VALIDATED_BYTES = 16 << 10;

  private final SessionGroup group;
  private final byte[] recordBuffer = new byte[RECORD_BUFFER_BYTES];
  long requestId;
  long receivedNanos;
  int costBytes;
  int payloadBytes;
  long endSequence;
  private @Nullable SessionRequests owner;
  private @Nullable Request request;
  private long routingHash;
  private @Nullable AttemptHandle shardHandle;
  private boolean isValidatedJson;
  private @Nullable Response response;

  SessionCall(SessionGroup group) {
    this.group = group;
  }

  /** Reads the records of this call's append, which are valid until it is released. */
  RecordBatch readRecords(ByteBuf frame) {
    return RecordBatch.readFrom(frame, recordBuffer);
  }

  void setRequest(SessionRequests owner, long requestId, Request request, long receivedNanos) {
    this.owner = owner;
    this.requestId = requestId;
    this.request = request;
    this.receivedNanos = receivedNanos;
    costBytes = WireProtocol.getCostBytes(request) + RequestBudget.REQUEST_OVERHEAD_BYTES;
    payloadBytes = WireProtocol.getPayloadBytes(request);
    endSequence =
        request instanceof Command.Append append
            ? append.sequence() + append.records().getRecordCount()
            : -1;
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

  void addToPrefetcher(CachePrefetcher prefetcher) {
    ShardService replica = group.directory.findReplica(routingHash);
    if (replica != null) {
      replica.addToPrefetcher(requireNonNull(request), routingHash, shardHandle, prefetcher);
    }
  }

  /** Reads the first object that {@link #finish} needs; see {@link PrefetchingRunner}. */
  long loadState() {
    return requireNonNull(owner).loadState();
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
    if (replica == null) {
      accept(ClientSession.NOT_LEADER);
    } else {
      replica.submit(requireNonNull(request), routingHash, shardHandle, isValidatedJson, this);
    }
  }

  @Override
  public void accept(Response result) {
    checkState(response == null && request != null, "request %s was answered twice", requestId);
    response =
        result instanceof Response.Appended ? result : group.responseBudget.startHandOff(result);
    group.toIoLoop.execute(this);
  }

  void finish(Response result) {
    requireNonNull(owner).finishCall(this, result);
    release();
  }

  void release() {
    owner = null;
    request = null;
    shardHandle = null;
    response = null;
    group.calls.releaseObject(this);
  }
}
