package io.epochstream.shard.state;

import io.epochstream.core.StreamUpdate;
import io.epochstream.core.StreamUpdateCodec;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * An operation that names its stream: a command as on the wire, a {@link StreamUpdate}, or the
 * maintenance of a stream whose deadline has passed. The name's hash follows, so that no replica
 * computes it again.
 */
public final class StreamOperation extends Operation {
  static final int COMMAND_TAG = 1;
  static final int MAINTENANCE_TAG = 2;
  static final int UPDATE_TAG = 20;

  public final String streamName;
  final long streamHash;

  /** The command to execute, or null for a maintenance operation. */
  public final @Nullable Command command;

  /** Set once the applier has pinned the stream. */
  @Nullable CachedStream stream;

  public StreamOperation(String streamName, long streamHash, @Nullable Command command) {
    this.streamName = streamName;
    this.streamHash = streamHash;
    this.command = command;
  }

  static StreamOperation readFrom(int tag, ByteBuf input) {
    Command command =
        switch (tag) {
          case COMMAND_TAG -> RequestCodec.readCommand(input);
          case UPDATE_TAG -> StreamUpdateCodec.readUpdate(input);
          default -> null;
        };
    return new StreamOperation(
        command != null ? command.stream() : Fields.readString(input),
        input.readUnsignedInt(),
        command);
  }

  @Override
  void writeTo(ByteBuf output, boolean packsRecords) {
    if (command instanceof StreamUpdate update) {
      StreamUpdateCodec.writeUpdate(output.writeByte(UPDATE_TAG), update);
    } else if (command != null) {
      RequestCodec.writeCommand(output.writeByte(COMMAND_TAG), command);
    } else {
      Fields.writeString(output.writeByte(MAINTENANCE_TAG), streamName);
    }
    output.writeInt((int) streamHash);
  }
}
