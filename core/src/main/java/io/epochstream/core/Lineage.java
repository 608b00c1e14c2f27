package io.epochstream.core;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeList;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a stream relates to the other generations of its name. It outlives a delete, in the
 * tombstone.
 *
 * @param startedAtMs the start time with which the generation competes for the alias, 0 until its
 *     first open, or {@link #DISCARDED}
 * @param producerPrefixes the producers of its predecessors that continue in this generation
 * @param next the successor, or null
 * @param redirection set if attempts go to {@code next} without a seed
 * @param supersededAtMs the shard time of the supersede that set {@code next}, or 0
 */
record Lineage(
    Origin origin,
    long startedAtMs,
    List<String> producerPrefixes,
    @Nullable String next,
    @Nullable Redirection redirection,
    long supersededAtMs) {
  /** The start time of a generation that is neither the alias nor part of the conversation. */
  static final long DISCARDED = -1;

  static final Lineage NONE = new Lineage(Origin.WRITE, 0, List.of(), null, null, 0);

  private static final List<Origin> ORIGINS = List.of(Origin.values());

  /** Set in the origin's byte if {@code supersededAtMs} follows the other fields. */
  private static final int SUPERSEDE_TIME_FLAG = 0x80;

  private static final int LINEAGE_BYTES = 48;
  private static final int STRING_BYTES = 48;

  /** What created the generation. The ordinals are part of the row format. */
  enum Origin {
    /** An open or a create. */
    WRITE,
    SEED,
    /** A supersede or a redirect of an absent generation, which only holds {@code next}. */
    PLACEHOLDER
  }

  static Lineage ofPlaceholder(String next, @Nullable Redirection redirection) {
    return new Lineage(Origin.PLACEHOLDER, DISCARDED, List.of(), next, redirection, 0);
  }

  Lineage withStartTime(long timeMs) {
    return new Lineage(origin, timeMs, producerPrefixes, next, redirection, supersededAtMs);
  }

  Lineage withNext(String stream) {
    return new Lineage(origin, startedAtMs, producerPrefixes, stream, redirection, supersededAtMs);
  }

  Lineage withSupersedeTime(long timeMs) {
    return new Lineage(origin, startedAtMs, producerPrefixes, next, redirection, timeMs);
  }

  boolean continuesProducer(String producer) {
    return producerPrefixes.stream().anyMatch(producer::startsWith);
  }

  long estimateBytes() {
    long sizeBytes = LINEAGE_BYTES + (next == null ? 0 : STRING_BYTES + 2L * next.length());
    for (int i = 0; i < producerPrefixes.size(); i++) {
      sizeBytes += STRING_BYTES + 2L * producerPrefixes.get(i).length();
    }
    return sizeBytes;
  }

  void writeTo(ByteBuf output) {
    output.writeByte(ORIGINS.indexOf(origin) | (supersededAtMs == 0 ? 0 : SUPERSEDE_TIME_FLAG));
    writeVarLong(output, startedAtMs - DISCARDED);
    writeList(output, producerPrefixes, Fields::writeString);
    writeOptional(output, next, Fields::writeString);
    writeOptional(output, redirection, ValueCodec::writeRedirection);
    if (supersededAtMs != 0) {
      writeVarLong(output, supersededAtMs);
    }
  }

  static Lineage readFrom(ByteBuf input) {
    int originAndFlag = input.readUnsignedByte();
    return new Lineage(
        ORIGINS.get(originAndFlag & ~SUPERSEDE_TIME_FLAG),
        readVarLong(input) + DISCARDED,
        readList(input, Fields::readString),
        readOptional(input, Fields::readString),
        readOptional(input, ValueCodec::readRedirection),
        (originAndFlag & SUPERSEDE_TIME_FLAG) == 0 ? 0 : readVarLong(input));
  }
}
