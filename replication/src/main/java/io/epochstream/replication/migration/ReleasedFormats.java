package io.epochstream.replication.migration;

import io.epochstream.protocol.Fields;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.Membership;
import io.netty.buffer.ByteBuf;

/** Reads the configurations that earlier releases wrote to the log. */
public final class ReleasedFormats {
  private ReleasedFormats() {}

  /** Reads the format of release 0.3.0, and skips its restore ids. */
  public static Configuration readWithoutPlanVersion(ByteBuf input) {
    Configuration configuration =
        readWithoutGeneration(input)
            .withPromotableIds(Membership.readNodeIds(input))
            .withGeneration(Fields.readVarLong(input));
    for (int remaining = Fields.readVarInt(input); remaining > 0; remaining--) {
      var unused = Fields.readVarLong(input);
    }
    return configuration;
  }

  /** Reads the format of release 0.2.0, and skips the term of its suspensions. */
  public static Configuration readWithoutGeneration(ByteBuf input) {
    Configuration configuration =
        new Configuration(Membership.read(input), Membership.readNodeIds(input));
    var unused = Fields.readVarLong(input);
    return configuration;
  }
}
