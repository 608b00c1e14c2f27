package io.epochstream.replication;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The payload format of a log entry that changes the membership. */
final class MembershipEntry {
  private static final int FORMAT_VERSION = 4;

  private MembershipEntry() {}

  static byte[] encode(Membership membership) {
    ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
    membership.write(output);
    return ByteBufUtil.getBytes(output);
  }

  static Membership decode(byte[] payload) {
    ByteBuf input = Unpooled.wrappedBuffer(payload);
    Fields.checkFormatVersion(input, "membership entry", FORMAT_VERSION);
    return Membership.read(input);
  }
}
