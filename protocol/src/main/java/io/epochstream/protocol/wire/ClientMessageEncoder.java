package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.netty.buffer.ByteBuf;

/** Encodes what a client sends on one connection. Not thread-safe. */
public final class ClientMessageEncoder {
  private final FrameWriter frames;
  private final AttemptHandles handles = new AttemptHandles();
  private long maxMessageBytes = Long.MAX_VALUE;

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
    writeVarLong(output, WireProtocol.VERSION);
    writeString(output, hello.credential());
    writeVarLong(output, hello.maxDelayMs());
  }

  /**
   * Writes {@code request}. {@code nowNanos} decides when an attempt handle may be reused.
   *
   * @return false if the request exceeds the message limit and was not written
   */
  public boolean writeRequest(long requestId, Request request, long nowNanos) {
    return writeRequestMessage(WireProtocol.REQUEST, requestId, request, nowNanos);
  }

  /** Like {@link #writeRequest}, for a request that the node forwards to its shard's leader. */
  public boolean writeRelayedRequest(long requestId, Request request, long nowNanos) {
    return writeRequestMessage(WireProtocol.RELAYED_REQUEST, requestId, request, nowNanos);
  }

  private boolean writeRequestMessage(int type, long requestId, Request request, long nowNanos) {
    int handle = WireProtocol.NO_HANDLE;
    if (request instanceof Command.AttemptCommand command) {
      handle = resolveHandle(command.attempt(), nowNanos);
      if (handle == WireProtocol.NO_HANDLE) {
        return false;
      }
      if (command instanceof Command.Commit || command instanceof Command.Abort) {
        handles.releaseHandle(command.attempt());
      }
    }
    ByteBuf output = frames.startMessage(type);
    writeVarLong(output, requestId);
    int boundHandle = handle;
    RequestCodec.writeRequest(
        output, request, (buffer, attempt) -> writeVarLong(buffer, boundHandle));
    return !frames.discardOversizedMessage(maxMessageBytes);
  }

  /** Finds or binds the handle of {@code attempt}. It has none if its names are oversized. */
  private int resolveHandle(AttemptId attempt, long nowNanos) {
    int handle = handles.findHandle(attempt, nowNanos);
    // A binding cannot be discarded: both ends must agree on the handle's attempt.
    if (handle == WireProtocol.NO_HANDLE && getMaxBindingBytes(attempt) <= maxMessageBytes) {
      handle = handles.bindHandle(attempt, nowNanos);
      ByteBuf binding = frames.startMessage(WireProtocol.BIND_HANDLE);
      writeVarLong(binding, handle);
      ValueCodec.writeAttemptId(binding, attempt);
    }
    return handle;
  }

  /** Allows three UTF-8 bytes for each char, and 64 bytes for the type and the varints. */
  private static long getMaxBindingBytes(AttemptId attempt) {
    return 3L * attempt.stream().length()
        + 3L * attempt.producer().length()
        + 3L * attempt.writer().length()
        + 64;
  }

  /** Returns false if the subscription exceeds the message limit and was not written. */
  public boolean writeSubscribe(long subscriptionId, String stream, boolean provisional) {
    ByteBuf output = frames.startMessage(WireProtocol.SUBSCRIBE);
    writeVarLong(output, subscriptionId);
    writeString(output, stream);
    output.writeBoolean(provisional);
    return !frames.discardOversizedMessage(maxMessageBytes);
  }

  public void writeUnsubscribe(long subscriptionId) {
    writeVarLong(frames.startMessage(WireProtocol.UNSUBSCRIBE), subscriptionId);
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
