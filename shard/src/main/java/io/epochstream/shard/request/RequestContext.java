package io.epochstream.shard.request;

import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import org.jspecify.annotations.Nullable;

/** What a replica asks the submitter of a request. All calls are on the shard loop. */
public interface RequestContext {
  /** For a request that takes effect as of the time at which it is executed. */
  RequestContext IMMEDIATE = nowNanos -> 0;

  /** For a request that never commits the end of a TTL. */
  RequestContext NON_OBSERVING = nowNanos -> Long.MAX_VALUE;

  /**
   * Returns the time since the caller may have issued the request. The request finds a stream whose
   * TTL had not passed by then, unless another request has observed the expiry.
   */
  long getAgeNanos(long nowNanos);

  /**
   * Returns the refusal of a command that must not run now, because its sender may have given it up
   * or will resend an earlier one. Otherwise returns null.
   */
  default Response.@Nullable Refused findOrderRefusal() {
    return null;
  }

  /**
   * Returns the refusal of a command whose reason no longer holds, or null. It is called just
   * before the command runs on {@code stream}.
   *
   * @param streams has the successors of a stream that is deleted, and starts no load
   */
  default Response.@Nullable Refused checkPrecondition(StreamState stream, StreamLookup streams) {
    return null;
  }

  /**
   * Makes the caller resend its later commands for the stream, so that this one can wait without
   * being overtaken. Returns false if the caller cannot.
   */
  default boolean tryDeferSuccessors() {
    return false;
  }

  /**
   * Returns the bytes of a send window that the caller occupies until {@code request} is answered,
   * which may be one step of the caller's own request.
   */
  default int getCostBytes(Request request) {
    return WireProtocol.getCostBytes(request);
  }

  /** Reports a command's response before the next command runs, although it is sent later. */
  default void onExecuted(Response response) {}

  static RequestContext issuedAt(long issuedNanos) {
    return nowNanos -> nowNanos - issuedNanos;
  }
}
