package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.netty.buffer.ByteBuf;

/** Decodes what a server sends. */
public final class ServerMessageDecoder {
  /** Receives each message that {@link ServerMessageEncoder} wrote. */
  public interface Handler {
    void onMessageLimit(long maxMessageBytes);

    void onWelcome(String clusterId);

    void onBatchingAdvice(BatchingAdvice advice);

    void onReject(Response.Refused refusal);

    void onRoutingTable(RoutingTable table);

    void onLeader(ShardLeader leader);

    void onResponse(long requestId, Response response);

    void onAppendAck(long requestId);

    void onChange(long subscriptionId, StreamChange change);

    void onSubscriptionEnd(long subscriptionId, Response cause);

    void onPong();

    /** Receives a reading of the node's monotonic clock for this connection. */
    void onClock(long clockMs);
  }

  private ServerMessageDecoder() {}

  /**
   * Passes each message of {@code frame} to {@code handler}.
   *
   * @throws MalformedDataException after which the connection must be closed
   */
  public static void decodeFrame(ByteBuf frame, Handler handler) {
    while (frame.isReadable()) {
      int type = frame.readUnsignedByte();
      switch (type) {
        case WireProtocol.APPEND_ACKS -> decodeAcks(frame, handler);
        case WireProtocol.CHANGE ->
            handler.onChange(readVarLong(frame), ChangeCodec.readChange(frame));
        case WireProtocol.RESPONSE ->
            handler.onResponse(readVarLong(frame), ResponseCodec.readResponse(frame));
        case WireProtocol.SUBSCRIPTION_END ->
            handler.onSubscriptionEnd(readVarLong(frame), ResponseCodec.readResponse(frame));
        case WireProtocol.LEADER -> handler.onLeader(ValueCodec.readShardLeader(frame));
        case WireProtocol.ROUTING_TABLE ->
            handler.onRoutingTable(ValueCodec.readRoutingTable(frame));
        case WireProtocol.BATCHING_ADVICE ->
            handler.onBatchingAdvice(
                new BatchingAdvice(readVarInt(frame), readVarInt(frame), readVarInt(frame)));
        case WireProtocol.MESSAGE_LIMIT -> handler.onMessageLimit(readVarLong(frame));
        case WireProtocol.WELCOME -> {
          int version = readVarInt(frame);
          if (!WireProtocol.VERSIONS.contains(version)) {
            throw new MalformedDataException(
                "WELCOME has version " + version + ", expected " + WireProtocol.VERSIONS);
          }
          handler.onWelcome(readString(frame));
        }
        case WireProtocol.REJECT -> {
          if (!(ResponseCodec.readResponse(frame) instanceof Response.Refused refusal)) {
            throw new MalformedDataException("REJECT carries no refusal");
          }
          handler.onReject(refusal);
        }
        case WireProtocol.CLOCK -> handler.onClock(readVarLong(frame));
        case WireProtocol.PONG -> handler.onPong();
        default -> throw new MalformedDataException("unknown server message type " + type);
      }
    }
  }

  private static void decodeAcks(ByteBuf frame, Handler handler) {
    long firstId = readVarLong(frame);
    int count = readVarInt(frame);
    if (count > WireProtocol.WINDOW_REQUESTS) {
      throw new MalformedDataException("acknowledgement count " + count + " exceeds the window");
    }
    for (int i = 0; i < count; i++) {
      handler.onAppendAck(firstId + i);
    }
  }
}
