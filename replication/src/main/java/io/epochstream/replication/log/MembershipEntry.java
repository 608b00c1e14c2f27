package io.epochstream.replication.log;

import io.epochstream.protocol.Fields;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.migration.ReleasedFormats;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The payload format of a log entry that changes the {@link Configuration}. */
public final class MembershipEntry {
  private static final int FORMAT_VERSION = 8;
  private static final int VERSION_WITHOUT_ARBITER = 7;
  private static final int VERSION_WITHOUT_PLAN = 6;
  private static final int VERSION_WITHOUT_GENERATION = 5;
  private static final int VERSION_WITHOUT_SUSPENSIONS = 4;

  private MembershipEntry() {}

  public static byte[] encode(Configuration configuration) {
    ByteBuf output =
        Unpooled.buffer()
            .writeByte(configuration.arbiter().isNone() ? VERSION_WITHOUT_ARBITER : FORMAT_VERSION);
    configuration.write(output);
    return ByteBufUtil.getBytes(output);
  }

  public static Configuration decode(byte[] payload) {
    ByteBuf input = Unpooled.wrappedBuffer(payload);
    if (payload[0] == VERSION_WITHOUT_SUSPENSIONS) {
      return new Configuration(Membership.read(input.skipBytes(1)));
    } else if (payload[0] == VERSION_WITHOUT_GENERATION) {
      return ReleasedFormats.readWithoutGeneration(input.skipBytes(1));
    } else if (payload[0] == VERSION_WITHOUT_PLAN) {
      return ReleasedFormats.readWithoutPlanVersion(input.skipBytes(1));
    } else if (payload[0] == VERSION_WITHOUT_ARBITER) {
      return Configuration.read(input.skipBytes(1));
    }
    Fields.checkFormatVersion(input, "membership entry", FORMAT_VERSION);
    return Configuration.read(input);
  }
}
