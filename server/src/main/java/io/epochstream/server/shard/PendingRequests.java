package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for a leader's requests in progress, and remembers those that are in no log entry, so
 * that each gets exactly one response even if leadership is lost.
 */
final class PendingRequests {
  private final MemoryAccount memory;
  private final Set<Reply> replies = new LinkedHashSet<>();
  private int requestCount;

  /** The callback of a tracked request. It keeps the request's stream in memory. */
  final class Reply {
    private final Request request;
    private final @Nullable CachedStream stream;
    private final Consumer<Response> callback;

    private Reply(Request request, @Nullable CachedStream stream, Consumer<Response> callback) {
      this.request = request;
      this.stream = stream;
      this.callback = callback;
    }

    void send(Response response) {
      untrack().accept(response);
    }

    /** Makes the caller responsible for the response. */
    Consumer<Response> untrack() {
      checkState(replies.remove(this), "request %s was answered already", request);
      finishRequest(request, stream);
      return callback;
    }
  }

  PendingRequests(ShardContext context) {
    memory = new MemoryAccount(context.pendingMemory);
  }

  long getBytes() {
    return memory.getBytes();
  }

  int getRequestCount() {
    return requestCount;
  }

  Reply trackRequest(Request request, @Nullable CachedStream stream, Consumer<Response> callback) {
    Reply reply = new Reply(request, stream, callback);
    replies.add(reply);
    startRequest(request, stream);
    return reply;
  }

  /** Accounts for {@code request}, which is null for maintenance, and pins {@code stream}. */
  void startRequest(@Nullable Request request, @Nullable CachedStream stream) {
    requestCount++;
    memory.addBytes(Admission.estimateBytes(request));
    if (stream != null) {
      stream.leaderPinCount++;
    }
  }

  void finishRequest(@Nullable Request request, @Nullable CachedStream stream) {
    requestCount--;
    memory.addBytes(-Admission.estimateBytes(request));
    if (stream != null
        && --stream.leaderPinCount == 0
        && stream.getState().getUndecidedAttemptCount() == 0) {
      stream.getState().discardSpeculative();
    }
  }

  /** Answers all tracked requests with {@link Response.NotLeader}. */
  void close() {
    memory.releaseAll();
    List<Reply> unanswered = List.copyOf(replies);
    replies.clear();
    unanswered.forEach(reply -> reply.callback.accept(new Response.NotLeader(false)));
  }
}
