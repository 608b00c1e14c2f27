package io.epochstream.replication.peer;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.peer.RollbackDetector.FrameCounts;
import io.epochstream.runtime.Connection;
import io.netty.buffer.ByteBuf;

/**
 * The first frame in each direction of a peer connection.
 *
 * <p>Every wire version must start the frame with the fields up to {@code sequence}, so that a
 * refusal can name the node.
 *
 * @param bootId random for each start without a {@code BootWitness}, and after each rollback
 * @param sequence rises with each handshake that this boot sends, from 1
 * @param featureLevels the levels at which the sender can run. Peers need one in common
 */
public record Handshake(
    int wireVersion,
    String clusterId,
    int senderId,
    int recipientId,
    long bootId,
    long sequence,
    VersionRange featureLevels,
    FrameCounts frameCounts) {
  /** Marks a heartbeat of the {@link LoopWatchdog}, which starts no session. */
  static final long WATCHDOG_SEQUENCE = 0;

  private static final VersionRange NO_LEVELS =
      new VersionRange(VersionRange.NO_VERSION, VersionRange.NO_VERSION);
  private static final int FIRST_RELEASE_WIRE_VERSION = 8;
  private static final int SECOND_RELEASE_WIRE_VERSION = 11;

  Handshake(
      String clusterId,
      int senderId,
      int recipientId,
      long bootId,
      long sequence,
      VersionRange featureLevels,
      FrameCounts frameCounts) {
    this(
        MessageCodec.WIRE_VERSION,
        clusterId,
        senderId,
        recipientId,
        bootId,
        sequence,
        featureLevels,
        frameCounts);
  }

  void send(Connection connection) {
    ByteBuf frame = connection.allocateFrame();
    Fields.writeVarLong(frame, wireVersion);
    Fields.writeString(frame, clusterId);
    for (long field : new long[] {senderId, recipientId, bootId, sequence}) {
      Fields.writeVarLong(frame, field);
    }
    featureLevels.writeTo(frame);
    frameCounts.write(frame);

    connection.send(frame);
  }

  public static Handshake read(ByteBuf frame) {
    int wireVersion = Fields.readVarInt(frame);
    boolean isKnown = wireVersion == MessageCodec.WIRE_VERSION;
    return new Handshake(
        wireVersion,
        Fields.readString(frame),
        Fields.readVarInt(frame),
        Fields.readVarInt(frame),
        Fields.readVarLong(frame),
        Fields.readVarLong(frame),
        isKnown ? VersionRange.readFrom(frame) : NO_LEVELS,
        isKnown ? FrameCounts.read(frame) : FrameCounts.ZERO);
  }

  /** Names the release of a sender whose wire version differs from this node's. */
  String describeRelease() {
    if (wireVersion == FIRST_RELEASE_WIRE_VERSION) {
      return "release 0.1.0";
    } else if (wireVersion == SECOND_RELEASE_WIRE_VERSION) {
      return "release 0.2.0";
    }
    return wireVersion < MessageCodec.WIRE_VERSION ? "an older release" : "a newer release";
  }
}
