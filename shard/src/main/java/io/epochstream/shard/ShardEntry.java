package io.epochstream.shard;

import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log entry. Its encoding is a version, the time, optional settings, and the
 * operations up to the end of the entry.
 *
 * @param timeMs the shard time of all the operations
 * @param settings the settings that take effect with this entry, or null if they are unchanged
 */
record ShardEntry(long timeMs, @Nullable ShardSettings settings, List<Operation> operations) {
  private static final int VERSION = 5;

  // Size the list of a decoded entry.
  private static final int USUAL_OPERATION_BYTES = 256;
  private static final int MAX_INITIAL_OPERATIONS = 512;

  void writeHeader(ByteBuf output) {
    output.writeByte(VERSION);
    Fields.writeVarLong(output, timeMs);
    output.writeBoolean(settings != null);
    if (settings != null) {
      RowCodec.writeSettings(output, settings);
    }
  }

  /** Makes the operations refer to {@code encoded}, this entry's encoding, as decoded ones do. */
  void moveRecordsTo(byte[] encoded) {
    for (Operation operation : operations) {
      if (operation instanceof AttemptOperation attemptOperation) {
        attemptOperation.moveRecordsTo(encoded);
      }
    }
  }

  static ShardEntry decode(byte[] encoded) {
    if (encoded.length == 0) {
      return new ShardEntry(0, null, List.of());
    }
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    Fields.checkFormatVersion(input, "log entry", VERSION);
    long timeMs = Fields.readVarLong(input);
    ShardSettings settings = input.readBoolean() ? RowCodec.readSettings(input) : null;
    List<Operation> operations =
        new ArrayList<>(
            Math.min(MAX_INITIAL_OPERATIONS, encoded.length / USUAL_OPERATION_BYTES + 1));
    while (input.isReadable()) {
      int tag = input.readByte();
      boolean namesStream =
          tag == StreamOperation.COMMAND_TAG || tag == StreamOperation.MAINTENANCE_TAG;
      operations.add(
          namesStream
              ? StreamOperation.readFrom(tag, input)
              : AttemptOperation.readFrom(tag, input));
    }
    return new ShardEntry(timeMs, settings, operations);
  }
}
