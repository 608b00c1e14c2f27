package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.netty.buffer.ByteBuf;

/** Encodes what a client sends on one connection. Not thread-safe. */
public final class ClientMessageEncoder {
  private final FrameWriter frames;
  private final AttemptHandles handles = new AttemptHandles();

  public ClientMessageEncoder(FrameWriter frames) {
    this.frames = frames;
  }

  public void writeHello(Hello hello) {
    ByteBuf output = frames.startMessage(WireProtocol.HELLO);
    writeVarLong(output, WireProtocol.VERSION);
    writeString(output, hello.credential());
    output.writeBoolean(hello.delayedAcks());
    writeVarLong(output, hello.routingTableVersion());
  }

  /** Writes {@code request}. {@code nowNanos} decides when an attempt handle may be reused. */
  public void writeRequest(long requestId, Request request, long nowNanos) {
    if (request instanceof Command.Append append) {
      writeAppend(requestId, append, nowNanos);
      return;
    }
    if (request instanceof Command.Prepare prepare) {
      handles.releaseHandle(prepare.attempt());
    }
    ByteBuf output = frames.startMessage(WireProtocol.REQUEST);
    writeVarLong(output, requestId);
    RequestCodec.writeRequest(output, request);
  }

  private void writeAppend(long requestId, Command.Append append, long nowNanos) {
    int handle = handles.findHandle(append.attempt(), nowNanos);
    if (handle == AttemptHandles.UNBOUND) {
      handle = handles.bindHandle(append.attempt(), nowNanos);
      ByteBuf binding = frames.startMessage(WireProtocol.BIND_HANDLE);
      writeVarLong(binding, handle);
      ValueCodec.writeAttemptId(binding, append.attempt());
    }
    ByteBuf output = frames.startMessage(WireProtocol.APPEND);
    writeVarLong(output, requestId);
    writeVarLong(output, handle);
    writeVarLong(output, append.sequence());
    append.records().writeTo(output);
  }

  public void writeSubscribe(long subscriptionId, String stream, boolean provisional) {
    ByteBuf output = frames.startMessage(WireProtocol.SUBSCRIBE);
    writeVarLong(output, subscriptionId);
    writeString(output, stream);
    output.writeBoolean(provisional);
  }

  public void writeUnsubscribe(long subscriptionId) {
    writeVarLong(frames.startMessage(WireProtocol.UNSUBSCRIBE), subscriptionId);
  }

  public void writePing() {
    frames.startMessage(WireProtocol.PING);
  }

  public void flush() {
    frames.flushFrame();
  }
}
