package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.StreamUpdate;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.RequestSize;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.shard.memory.MemoryAccount;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for a leader's requests in progress, and remembers those that are in no log entry, so
 * that each gets exactly one response even if leadership is lost.
 */
public final class PendingRequests {
  /** The heap that a request in progress takes besides its records. */
  public static final int REQUEST_OVERHEAD_BYTES = 384;

  private final MemoryAccount memory;
  private final Set<Reply> replies = new LinkedHashSet<>();
  private int requestCount;

  /** The callback of a tracked request. It keeps the request's stream in memory. */
  public final class Reply {
    private final Request request;
    private final @Nullable CachedStream stream;
    private final Consumer<Response> callback;

    private Reply(Request request, @Nullable CachedStream stream, Consumer<Response> callback) {
      this.request = request;
      this.stream = stream;
      this.callback = callback;
    }

    public Request getRequest() {
      return request;
    }

    /** Explains, for a log line, what the request waits for. */
    public String describeWait() {
      if (stream != null && stream.blockedRequests != null) {
        return "the stream's rows to be loaded from the store";
      }
      return request instanceof Command
              || request instanceof Query.Describe
              || request instanceof Query.DescribeAwaited
          ? "a majority to confirm the leadership"
          : "a read of the store, or a majority to confirm the leadership";
    }

    public void send(Response response) {
      untrack().accept(response);
    }

    /** Makes the caller responsible for the response. */
    public Consumer<Response> untrack() {
      checkState(replies.remove(this), "request %s was answered already", request);
      finishRequest(estimateBytes(request), stream);
      return callback;
    }
  }

  public PendingRequests(ShardContext context) {
    memory = new MemoryAccount(context.pendingMemory);
  }

  public static long estimateBytes(@Nullable Request request) {
    if (request == null) {
      return REQUEST_OVERHEAD_BYTES;
    }
    // The records exist in the command and in its log entry.
    return REQUEST_OVERHEAD_BYTES
        + 2L
            * (request instanceof StreamUpdate.CopyCommit copy
                ? copy.records().getSizeBytes()
                : WireProtocol.getPayloadBytes(request))
        + RequestSize.estimateFieldBytes(request);
  }

  public long getBytes() {
    return memory.getBytes();
  }

  public int getRequestCount() {
    return requestCount;
  }

  public @Nullable Reply findOldestReply() {
    return replies.isEmpty() ? null : replies.iterator().next();
  }

  public Reply trackRequest(
      Request request, @Nullable CachedStream stream, Consumer<Response> callback) {
    Reply reply = new Reply(request, stream, callback);
    replies.add(reply);
    startRequest(estimateBytes(request), stream);
    return reply;
  }

  /** Accounts for the operation of {@code command}, which is null for maintenance. */
  public void startOperation(Operation operation, @Nullable Command command, CachedStream stream) {
    operation.pinnedStream = stream;
    operation.accountedBytes = estimateBytes(command);
    startRequest(operation.accountedBytes, stream);
  }

  public void finishOperation(Operation operation) {
    if (operation.isAppend()) {
      releaseResources(operation.accountedBytes, operation.pinnedStream);
    } else {
      finishRequest(operation.accountedBytes, operation.pinnedStream);
    }
  }

  private void startRequest(long bytes, @Nullable CachedStream stream) {
    requestCount++;
    memory.addBytes(bytes);
    if (stream != null) {
      stream.leaderPinCount++;
    }
  }

  private void releaseResources(long bytes, @Nullable CachedStream stream) {
    requestCount--;
    memory.addBytes(-bytes);
    if (stream != null) {
      stream.leaderPinCount--;
    }
  }

  /** Keeps the speculative state only while more commands are likely to need it. */
  private void finishRequest(long bytes, @Nullable CachedStream stream) {
    releaseResources(bytes, stream);
    if (stream != null
        && stream.leaderPinCount == 0
        && stream.getState().getUndecidedAttemptCount() == 0) {
      stream.discardSpeculativeState();
    }
  }

  /** Answers all tracked requests with {@link Response.NotLeader}. */
  public void close() {
    memory.releaseAll();
    List<Reply> unanswered = List.copyOf(replies);
    replies.clear();
    unanswered.forEach(reply -> reply.callback.accept(new Response.NotLeader(false)));
  }
}
