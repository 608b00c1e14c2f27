package io.epochstream.gateway.http.attempt;

import io.epochstream.gateway.http.connection.HttpConnection;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.RequestSize;
import io.epochstream.runtime.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a socket's append until a description shows that its stream has the kind by which its
 * records were decoded. The leader cannot tell, because it gets only their bytes.
 */
final class ContentKindCheck {
  /** The estimated size of an entry's objects, without names and records. */
  private static final int ENTRY_BYTES = 384;

  /** All kinds are dropped at this interval, which frees those of ended attempts. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Sends a request whose response has the id {@code index}. */
  interface Sender {
    void sendRequest(long index, Request request, RequestOptions options);
  }

  private record HeldAppend(
      Command.Append append, ContentKind kind, RequestOptions options, long sizeBytes) {}

  private final MemoryAccount account;
  private final Sender sender;
  private final Map<Long, HeldAppend> heldAppends = new HashMap<>();

  /** The appends that were sent without records, only to get the leader's refusal. */
  private final Map<Long, HeldAppend> emptiedAppends = new HashMap<>();

  private Map<AttemptId, ContentKind> kinds = new HashMap<>();
  private long kindBytes;
  private long createdNanos;

  ContentKindCheck(MemoryAccount account, Sender sender, long nowNanos) {
    this.account = account;
    this.sender = sender;
    createdNanos = nowNanos;
  }

  void removeIfExpired(long nowNanos) {
    if (nowNanos - createdNanos >= LIFETIME_NANOS) {
      account.releaseBytes(kindBytes);
      kinds = new HashMap<>();
      kindBytes = 0;
      createdNanos = nowNanos;
    }
  }

  /** An open may start another incarnation. */
  void removeKind(AttemptId attempt) {
    kinds.remove(attempt);
  }

  /**
   * Returns false if {@code append} may be sent now. Otherwise this object sends it later, with the
   * issue time and the deadline in {@code options}.
   */
  boolean holdIfUnverified(
      long index, Command.Append append, ContentKind kind, RequestOptions options) {
    if (kinds.get(append.attempt()) == kind) {
      return false;
    }
    long sizeBytes = estimateBytes(append.attempt()) + append.records().getSizeBytes();
    if (!account.tryAddBytes(sizeBytes)) {
      throw new RefusalException(HttpConnection.MEMORY_EXHAUSTED);
    }
    heldAppends.put(index, new HeldAppend(append, kind, options, sizeBytes));
    sender.sendRequest(index, new Query.Describe(append.stream()), options);
    return true;
  }

  /** Returns the result of the operation {@code index}, or null if another response follows. */
  @Nullable Response filterResponse(long index, Response response) {
    HeldAppend held = heldAppends.isEmpty() ? null : heldAppends.remove(index);
    if (held != null) {
      return handleDescription(index, held, response);
    }
    HeldAppend emptied = emptiedAppends.isEmpty() ? null : emptiedAppends.remove(index);
    if (emptied == null) {
      return response;
    }
    account.releaseBytes(emptied.sizeBytes());
    return response instanceof Response.Refused
        ? response
        : new Response.Refused(
            ErrorCode.NOT_OPEN, "the attempt was not open when the append arrived");
  }

  private @Nullable Response handleDescription(long index, HeldAppend held, Response response) {
    Command.Append append = held.append();
    if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
      account.releaseBytes(held.sizeBytes());
      return refusal;
    }
    String contentType = ContentKindCache.findContentType(append.attempt(), response);
    if (contentType == null) {
      emptiedAppends.put(index, held);
      sender.sendRequest(
          index,
          new Command.Append(append.attempt(), append.sequence(), RecordBatch.EMPTY),
          held.options());
      return null;
    }
    account.releaseBytes(held.sizeBytes());

    if (ContentKind.of(contentType) != held.kind()) {
      return new Response.Refused(
          ErrorCode.STREAM_CONFLICT,
          "stream '%s' has content type '%s', but the append's contentType is %s"
              .formatted(append.stream(), contentType, held.kind()));
    }
    long sizeBytes = estimateBytes(append.attempt());
    if (account.tryAddBytes(sizeBytes)) {
      kindBytes += sizeBytes;
      kinds.put(append.attempt(), held.kind());
    }
    sender.sendRequest(index, append, held.options());
    return null;
  }

  private static long estimateBytes(AttemptId attempt) {
    return ENTRY_BYTES + RequestSize.estimateNameBytes(attempt);
  }
}
