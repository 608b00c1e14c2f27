package io.epochstream.replication;

import io.epochstream.protocol.Fields;
import io.epochstream.runtime.Connection;
import io.netty.buffer.ByteBuf;

/**
 * The first frame in each direction of a peer connection.
 *
 * @param bootId random for each start of the sender
 * @param sequence rises with each handshake that this boot sends, from 1
 */
record Handshake(String clusterId, int senderId, int recipientId, long bootId, long sequence) {
  /** Marks a heartbeat of the {@link LoopWatchdog}, which starts no session. */
  static final long WATCHDOG_SEQUENCE = 0;

  void send(Connection connection) {
    ByteBuf frame = connection.allocateFrame();
    Fields.writeVarLong(frame, MessageCodec.WIRE_VERSION);
    Fields.writeString(frame, clusterId);
    for (long field : new long[] {senderId, recipientId, bootId, sequence}) {
      Fields.writeVarLong(frame, field);
    }
    connection.send(frame);
  }

  static Handshake read(ByteBuf frame) {
    Fields.checkFormatVersion(frame, "peer wire", MessageCodec.WIRE_VERSION);
    return new Handshake(
        Fields.readString(frame),
        Fields.readVarInt(frame),
        Fields.readVarInt(frame),
        Fields.readVarLong(frame),
        Fields.readVarLong(frame));
  }
}
