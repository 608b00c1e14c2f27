package io.epochstream.replication.log;

import com.google.common.primitives.Ints;
import io.epochstream.protocol.Fields;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.migration.ReleasedFormats;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * The disk format of a snapshot marker's metadata.
 *
 * @param commitIndex the commit index when the marker was written
 * @param split the group's latest split entry, or the origin if there is none
 * @param divergedNodeId if not 0, the replica waits for an operator; see {@code
 *     Recovery.recordDivergence}
 * @param termJumps the positions on both sides of the latest term jumps through the marker
 * @param sealed whether the group has ended. This outlasts the deletion of the replica
 */
public record GroupMetadata(
    State state,
    Configuration configuration,
    long commitIndex,
    LogPosition split,
    int divergedNodeId,
    CommitHistory termJumps,
    boolean sealed) {
  private static final int FORMAT_VERSION = 7;
  private static final int VERSION_WITHOUT_ARBITER = 6;
  private static final int VERSION_WITHOUT_PLAN = 5;
  private static final int VERSION_WITHOUT_GENERATION = 4;
  private static final int VERSION_WITHOUT_SUSPENSIONS = 3;

  /** The condition of the replica's state machine. */
  public enum State {
    COMPLETE,
    /** A snapshot installation has started, so the store may hold a part of it. */
    INSTALLING,
    /** A tombstone: it directs a peer with an old disk to the later members. */
    DELETED
  }

  public GroupMetadata(
      State state, Configuration configuration, long commitIndex, LogPosition split) {
    this(state, configuration, commitIndex, split, 0, CommitHistory.EMPTY, false);
  }

  public byte[] encode() {
    ByteBuf output =
        Unpooled.buffer()
            .writeByte(configuration.arbiter().isNone() ? VERSION_WITHOUT_ARBITER : FORMAT_VERSION);
    Fields.writeString(output, state.name());
    configuration.write(output);
    Fields.writeVarLong(output, commitIndex);
    Fields.writeVarLong(output, split.term());
    Fields.writeVarLong(output, split.index());
    Fields.writeVarLong(output, divergedNodeId);
    termJumps.write(output);
    output.writeBoolean(sealed);
    return ByteBufUtil.getBytes(output);
  }

  /** Decodes {@code bytes}, which are empty for a group that the log does not hold. */
  public static GroupMetadata decode(byte[] bytes) {
    if (bytes.length == 0) {
      return new GroupMetadata(State.INSTALLING, Configuration.NONE, 0, LogPosition.ORIGIN);
    }
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    int version = Ints.constrainToRange(bytes[0], VERSION_WITHOUT_SUSPENSIONS, FORMAT_VERSION);
    Fields.checkFormatVersion(input, "group metadata", version);
    return new GroupMetadata(
        State.valueOf(Fields.readString(input)),
        switch (version) {
          case VERSION_WITHOUT_SUSPENSIONS -> new Configuration(Membership.read(input));
          case VERSION_WITHOUT_GENERATION -> ReleasedFormats.readWithoutGeneration(input);
          case VERSION_WITHOUT_PLAN -> ReleasedFormats.readWithoutPlanVersion(input);
          default -> Configuration.read(input);
        },
        Fields.readVarLong(input),
        new LogPosition(Fields.readVarLong(input), Fields.readVarLong(input)),
        version >= VERSION_WITHOUT_PLAN ? Fields.readVarInt(input) : 0,
        version >= VERSION_WITHOUT_ARBITER ? CommitHistory.read(input) : CommitHistory.EMPTY,
        version >= VERSION_WITHOUT_ARBITER && input.readBoolean());
  }
}
