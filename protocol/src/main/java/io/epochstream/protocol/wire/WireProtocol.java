package io.epochstream.protocol.wire;

import com.google.common.primitives.Ints;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.VersionRange;

/** The constants of the client protocol, which docs/wire-protocol.md specifies. */
public final class WireProtocol {
  public static final VersionRange VERSIONS = new VersionRange(3, 3);

  /** An earlier {@link #HELLO} has a single version. */
  static final int FIRST_RANGE_VERSION = 3;

  /** Answers a command whose predecessor has not had its turn. It has no effect. */
  public static final Response.Refused PREDECESSOR_DEFERRED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE, "an earlier command for the stream must be resent first");

  /** Answers a command that arrives after its deadline or its term. It has no effect. */
  public static final Response.Refused TRANSMISSION_EXPIRED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE, "the command arrived after its deadline or its leader's term");

  /** A sender starts a new frame once the current one has this size. */
  public static final int TARGET_FRAME_BYTES = 256 << 10;

  /** A client sends no further request while this many are unanswered on the connection. */
  public static final int WINDOW_REQUESTS = 16_384;

  /** A client sends no further request while those unanswered have this total cost. */
  public static final int WINDOW_BYTES = 32 << 20;

  /** The size up to which a client merges appends, and so the lowest request limit of a node. */
  public static final int MAX_MERGED_BYTES = 16 << 10;

  /** The handle of a request that names no attempt. */
  public static final int NO_HANDLE = -1;

  /** The predecessor of a request that follows no unanswered command. */
  public static final long NO_PREDECESSOR = -1;

  /**
   * The limit of a time on the clock: over a century, yet sums of its nanoseconds do not overflow.
   */
  static final long MAX_MILLIS = 1L << 42;

  static final int MAX_ATTEMPT_HANDLES = 16_384;

  // Message types from the client.
  static final int HELLO = 1;

  static final int BIND_HANDLE = 3;

  static final int SUBSCRIBE = 5;
  static final int UNSUBSCRIBE = 6;
  static final int PING = 7;
  static final int ROUTE_REQUEST = 8;
  static final int HEARTBEAT = 9;
  static final int RESET_HANDLES = 10;

  /** The type of a request is this bit, plus a flag for each optional field that follows. */
  static final int REQUEST = 0x80;

  static final int RELAYED_FLAG = 1;
  static final int ID_FLAG = 2;
  static final int PREDECESSOR_FLAG = 4;
  static final int ISSUE_TIME_FLAG = 8;
  static final int DEADLINE_FLAG = 16;
  static final int TERM_FLAG = 32;
  static final int MAX_REQUEST_TYPE = REQUEST + 2 * TERM_FLAG - 1;

  // Message types from the server.
  static final int WELCOME = 65;
  static final int REJECT = 66;
  static final int ROUTING_TABLE = 67;
  static final int LEADER = 68;
  static final int RESPONSE = 69;
  static final int APPEND_ACKS = 70;
  static final int CHANGE = 71;
  static final int SUBSCRIPTION_END = 72;
  static final int PONG = 73;
  static final int MESSAGE_LIMIT = 74;
  static final int BATCHING_ADVICE = 75;
  static final int CLOCK = 76;

  private WireProtocol() {}

  /** Returns an upper bound on the encoded size of a request that is within {@code limits}. */
  public static int getMaxMessageBytes(Limits limits) {
    // Records, strings, one varint per concurrent task, and the numeric fields.
    return Ints.saturatedCast(
        limits.maxRequestBytes()
            + 16L * limits.maxNameBytes()
            + 10L * limits.maxConcurrentTasks()
            + 1024);
  }

  /** Returns the largest frame that a client sends if it respects {@link #getMaxMessageBytes}. */
  public static int getMaxFrameBytes(Limits limits) {
    return Ints.saturatedCast((long) getMaxMessageBytes(limits) + TARGET_FRAME_BYTES);
  }

  /** Returns the record bytes that {@code request} carries or asks for: its share of the window. */
  public static int getCostBytes(Request request) {
    if (request instanceof Query.Read read) {
      return Ints.constrainToRange(read.maxBytes(), 0, WINDOW_BYTES / 2);
    }
    if (request instanceof Query.ReadStaged read) {
      return Ints.constrainToRange(read.maxBytes(), 0, WINDOW_BYTES / 2);
    }
    return getPayloadBytes(request);
  }

  /** Returns the record bytes that {@code request} carries. */
  public static int getPayloadBytes(Request request) {
    if (request instanceof Command.Append append) {
      return append.records().getSizeBytes();
    }
    if (request instanceof Command.PlainAppend append) {
      return append.records().getSizeBytes();
    }
    return request instanceof Command.Create create ? create.records().getSizeBytes() : 0;
  }

  /**
   * Returns whether the sender may resend a command that gets {@code response}, so that the
   * commands behind it must not take effect first.
   */
  public static boolean defersCommand(Response response) {
    if (response instanceof Response.Refused refusal) {
      // A large refusal may be replaced by a retryable one on its way.
      return refusal.code().isRetryable()
          || refusal.code() == ErrorCode.STREAM_REPLACED
          || ResponseSize.estimateBytes(refusal) > ResponseSize.MAX_SMALL_BYTES;
    }
    return response instanceof Response.NotLeader || response instanceof Response.NotCreated;
  }
}
