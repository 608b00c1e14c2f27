package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log entry. Its encoding is a version, the time, optional settings, and the
 * operations up to the end of the entry, with commands as on the wire.
 *
 * @param timeMs the shard time of all the operations
 * @param settings the settings that take effect with this entry, or null if they are unchanged
 */
record ShardEntry(long timeMs, @Nullable ShardSettings settings, List<Operation> operations) {
  private static final int VERSION = 1;
  private static final int COMMAND_TAG = 1;
  private static final int MAINTENANCE_TAG = 2;

  void writeHeader(ByteBuf output) {
    output.writeByte(VERSION);
    Fields.writeVarLong(output, timeMs);
    output.writeBoolean(settings != null);
    if (settings != null) {
      RowCodec.writeSettings(output, settings);
    }
  }

  static void writeOperation(ByteBuf output, Operation operation) {
    if (operation.command != null) {
      RequestCodec.writeCommand(output.writeByte(COMMAND_TAG), operation.command);
    } else {
      Fields.writeString(output.writeByte(MAINTENANCE_TAG), operation.stream.name);
    }
  }

  /** Decodes an entry. {@code streamLookup} gets the stream name and command of each operation. */
  static ShardEntry decode(
      byte[] encoded, BiFunction<String, @Nullable Command, CachedStream> streamLookup) {
    if (encoded.length == 0) {
      return new ShardEntry(0, null, List.of());
    }
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    int version = input.readByte();
    checkState(version == VERSION, "log entry version %s, expected %s", version, VERSION);
    long timeMs = Fields.readVarLong(input);
    ShardSettings settings = input.readBoolean() ? RowCodec.readSettings(input) : null;
    List<Operation> operations = new ArrayList<>();
    while (input.isReadable()) {
      int tag = input.readByte();
      checkState(tag == COMMAND_TAG || tag == MAINTENANCE_TAG, "unknown operation tag %s", tag);
      Command command = tag == COMMAND_TAG ? RequestCodec.readCommand(input) : null;
      String name = command != null ? command.stream() : Fields.readString(input);
      operations.add(new Operation(streamLookup.apply(name, command), command, null));
    }
    return new ShardEntry(timeMs, settings, operations);
  }
}
