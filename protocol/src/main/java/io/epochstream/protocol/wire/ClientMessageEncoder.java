package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.primitives.Longs;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ShardTerm;
import io.netty.buffer.ByteBuf;

/** Encodes what a client sends on one connection. Not thread-safe. */
public final class ClientMessageEncoder {
  /** With short names, these fit in the 4 KiB that a node does not charge to a connection. */
  private static final int MAX_IDLE_HANDLES = 8;

  private final FrameWriter frames;
  private AttemptHandles handles = new AttemptHandles();
  private long maxMessageBytes = Long.MAX_VALUE;
  private long nowNanos;
  private long lastRequestId = -1;

  public ClientMessageEncoder(FrameWriter frames) {
    this.frames = frames;
  }

  public long getMaxMessageBytes() {
    return maxMessageBytes;
  }

  public void setMaxMessageBytes(long maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  public void writeHello(Hello hello) {
    ByteBuf output = frames.startMessage(WireProtocol.HELLO);
    WireProtocol.VERSIONS.writeTo(output);
    writeString(output, hello.credential());
    writeVarLong(output, hello.maxDelayMs());
  }

  /**
   * Sets the time of the following requests, which decides when an attempt handle may be reused.
   */
  public void setTime(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /**
   * Writes {@code request}.
   *
   * @param routingHash the value of {@link Request#getRoutingHash}, which only speeds up a lookup
   * @param predecessorId the lower id of the command that must be accepted first, or {@link
   *     WireProtocol#NO_PREDECESSOR}
   * @return false if the request exceeds the message limit and was not written
   */
  public boolean writeRequest(
      long requestId,
      Request request,
      long routingHash,
      long predecessorId,
      RequestOptions options) {
    int handle = WireProtocol.NO_HANDLE;
    if (request instanceof Command.AttemptCommand command) {
      handle = resolveHandle(command.attempt(), routingHash);
      if (handle == WireProtocol.NO_HANDLE) {
        return false;
      }
      if (command instanceof Command.Commit || command instanceof Command.Abort) {
        handles.releaseHandle(handle);
      }
    }
    ByteBuf output = writeRequestHeader(requestId, predecessorId, options);
    int boundHandle = handle;
    RequestCodec.writeRequest(
        output, request, (buffer, attempt) -> writeVarLong(buffer, boundHandle));
    if (frames.discardOversizedMessage(maxMessageBytes)) {
      return false;
    }
    lastRequestId = requestId;
    return true;
  }

  private ByteBuf writeRequestHeader(long requestId, long predecessorId, RequestOptions options) {
    ShardTerm term = options.term();
    int flags =
        (options.relayed() ? WireProtocol.RELAYED_FLAG : 0)
            | (requestId != lastRequestId + 1 ? WireProtocol.ID_FLAG : 0)
            | (predecessorId != WireProtocol.NO_PREDECESSOR ? WireProtocol.PREDECESSOR_FLAG : 0)
            | (options.issuedMs() != RequestOptions.NO_TIME ? WireProtocol.ISSUE_TIME_FLAG : 0)
            | (options.deadlineMs() != RequestOptions.NO_TIME ? WireProtocol.DEADLINE_FLAG : 0)
            | (term != null ? WireProtocol.TERM_FLAG : 0);
    ByteBuf output = frames.startMessage(WireProtocol.REQUEST | flags);
    if ((flags & WireProtocol.ID_FLAG) != 0) {
      writeVarLong(output, requestId);
    }
    if ((flags & WireProtocol.PREDECESSOR_FLAG) != 0) {
      writeVarLong(output, requestId - predecessorId);
    }
    if ((flags & WireProtocol.ISSUE_TIME_FLAG) != 0) {
      writeMillis(output, options.issuedMs());
    }
    if ((flags & WireProtocol.DEADLINE_FLAG) != 0) {
      writeMillis(output, options.deadlineMs());
    }
    if (term != null) {
      writeVarLong(output, term.shardId());
      writeVarLong(output, term.term());
    }
    return output;
  }

  /** Writes a signed time. A relay converts its clients' times, and must not exceed the limit. */
  private static void writeMillis(ByteBuf output, long millis) {
    long limited =
        Longs.constrainToRange(millis, -WireProtocol.MAX_MILLIS, WireProtocol.MAX_MILLIS);
    writeVarLong(output, (limited << 1) ^ (limited >> 63));
  }

  /** Finds or binds the handle of {@code attempt}. It has none if its names are oversized. */
  private int resolveHandle(AttemptId attempt, long routingHash) {
    int handle = handles.findHandle(attempt, routingHash, nowNanos);
    // A binding cannot be discarded: both ends must agree on the handle's attempt.
    if (handle == WireProtocol.NO_HANDLE && getMaxBindingBytes(attempt) <= maxMessageBytes) {
      handle = handles.bindHandle(attempt, nowNanos);
      ByteBuf binding = frames.startMessage(WireProtocol.BIND_HANDLE);
      writeVarLong(binding, handle);
      ValueCodec.writeAttemptId(binding, attempt);
    }
    return handle;
  }

  /** Returns whether the node holds enough handles to justify {@link #resetIdleHandles}. */
  public boolean hasSurplusHandles() {
    return handles.getHandleCount() > MAX_IDLE_HANDLES;
  }

  /**
   * Unbinds all handles if under a quarter of them have an active attempt. Those attempts are bound
   * again by their next command.
   */
  public void resetIdleHandles(long nowNanos) {
    if (4 * handles.countActiveAttempts(nowNanos) < handles.getHandleCount()) {
      handles = new AttemptHandles();
      frames.startMessage(WireProtocol.RESET_HANDLES);
    }
  }

  /** Allows three UTF-8 bytes for each char, and 64 bytes for the type and the varints. */
  private static long getMaxBindingBytes(AttemptId attempt) {
    return 3L * attempt.stream().length()
        + 3L * attempt.producer().length()
        + 3L * attempt.writer().length()
        + 64;
  }

  /** Returns false if the subscription exceeds the message limit and was not written. */
  public boolean writeSubscribe(
      long subscriptionId, String stream, boolean provisional, long readerId, long startMs) {
    ByteBuf output = frames.startMessage(WireProtocol.SUBSCRIBE);
    writeVarLong(output, subscriptionId);
    writeString(output, stream);
    output.writeBoolean(provisional);
    writeVarLong(output, readerId);
    writeMillis(output, startMs);
    return !frames.discardOversizedMessage(maxMessageBytes);
  }

  public void writeHeartbeat() {
    frames.startMessage(WireProtocol.HEARTBEAT);
  }

  public void writeUnsubscribe(long subscriptionId, boolean releasesLease) {
    ByteBuf output = frames.startMessage(WireProtocol.UNSUBSCRIBE);
    writeVarLong(output, subscriptionId);
    output.writeBoolean(releasesLease);
  }

  public void writeRouteRequest(int region) {
    writeVarLong(frames.startMessage(WireProtocol.ROUTE_REQUEST), region);
  }

  public void writePing() {
    frames.startMessage(WireProtocol.PING);
  }

  public void flush() {
    frames.flushFrame();
  }
}
