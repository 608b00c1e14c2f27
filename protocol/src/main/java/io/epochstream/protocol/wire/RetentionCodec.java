package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.netty.buffer.ByteBuf;

/** Encodes the values of a retention preview, as their components in declaration order. */
final class RetentionCodec {
  private RetentionCodec() {}

  static void writePolicy(ByteBuf output, RetentionPolicy policy) {
    writeString(output, policy.prefix());
    writeVarLong(output, policy.maxAgeMs());
    writeVarLong(output, policy.maxBytes());
  }

  static RetentionPolicy readPolicy(ByteBuf input) {
    return new RetentionPolicy(readString(input), readVarLong(input), readVarLong(input));
  }

  static void writeAction(ByteBuf output, RetentionAction action) {
    writeString(output, action.stream());
    writeVarLong(output, action.incarnation());
    writeVarLong(output.writeBoolean(action.deletesStream()), action.fromOffset());
    writeVarLong(output, action.toOffset());
  }

  static RetentionAction readAction(ByteBuf input) {
    return new RetentionAction(
        readString(input),
        readVarLong(input),
        Fields.readBoolean(input),
        readVarLong(input),
        readVarLong(input));
  }
}
