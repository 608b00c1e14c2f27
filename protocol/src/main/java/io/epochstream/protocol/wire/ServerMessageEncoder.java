package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.netty.buffer.ByteBuf;

/** Encodes what a server sends on one connection. Not thread-safe. */
public final class ServerMessageEncoder {
  private final FrameWriter frames;
  private long firstAckId;
  private int ackCount;

  public ServerMessageEncoder(FrameWriter frames) {
    this.frames = frames;
  }

  public void writeMessageLimit(long maxMessageBytes) {
    writeVarLong(startMessage(WireProtocol.MESSAGE_LIMIT), maxMessageBytes);
  }

  public void writeWelcome(int version, String clusterId) {
    ByteBuf output = startMessage(WireProtocol.WELCOME);
    writeVarLong(output, version);
    writeString(output, clusterId);
  }

  public void writeReject(Response.Refused refusal) {
    ResponseCodec.writeResponse(startMessage(WireProtocol.REJECT), refusal);
  }

  public void writeRoutingTable(RoutingTable table) {
    ValueCodec.writeRoutingTable(startMessage(WireProtocol.ROUTING_TABLE), table);
  }

  public void writeLeader(ShardLeader leader) {
    ValueCodec.writeShardLeader(startMessage(WireProtocol.LEADER), leader);
  }

  public void writeResponse(long requestId, Response response) {
    ResponseCodec.writeResponse(startMessage(WireProtocol.RESPONSE, requestId), response);
  }

  /**
   * Answers an append whose last record is the last of its attempt so far. Acknowledgements with
   * consecutive ids share one message.
   */
  public void writeAppendAck(long requestId) {
    if (ackCount == 0
        || requestId != firstAckId + ackCount
        || ackCount == WireProtocol.WINDOW_REQUESTS) {
      finishAckRange();
      firstAckId = requestId;
    }
    ackCount++;
  }

  public void writeChange(long subscriptionId, StreamChange change) {
    ChangeCodec.writeChange(startMessage(WireProtocol.CHANGE, subscriptionId), change);
  }

  /** Ends a subscription with {@link Response.NotLeader} or {@link Response.Refused}. */
  public void writeSubscriptionEnd(long subscriptionId, Response cause) {
    ResponseCodec.writeResponse(startMessage(WireProtocol.SUBSCRIPTION_END, subscriptionId), cause);
  }

  public void writeBatchingAdvice(BatchingAdvice advice) {
    ByteBuf output = startMessage(WireProtocol.BATCHING_ADVICE);
    writeVarLong(output, advice.lingerMs());
    writeVarLong(output, advice.frameIntervalMs());
    writeVarLong(output, advice.mergeWindowMs());
  }

  public void writeClock(long clockMs) {
    startMessage(WireProtocol.CLOCK, clockMs);
  }

  public void writePong() {
    startMessage(WireProtocol.PONG);
  }

  public void flush() {
    finishAckRange();
    frames.flushFrame();
  }

  private ByteBuf startMessage(int type, long id) {
    ByteBuf output = startMessage(type);
    writeVarLong(output, id);
    return output;
  }

  private ByteBuf startMessage(int type) {
    finishAckRange();
    return frames.startMessage(type);
  }

  private void finishAckRange() {
    if (ackCount > 0) {
      ByteBuf output = frames.startMessage(WireProtocol.APPEND_ACKS);
      writeVarLong(output, firstAckId);
      writeVarLong(output, ackCount);
      ackCount = 0;
    }
  }
}
