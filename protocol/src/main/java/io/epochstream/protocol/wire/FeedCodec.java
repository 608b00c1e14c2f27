package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readEpoch;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeEpoch;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeList;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;

import com.google.common.base.Strings;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.netty.buffer.ByteBuf;

/** Encodes the queries and responses of the feed of commits. Feed rows use its entry format. */
public final class FeedCodec {
  private static final int COMMIT = 1;
  private static final int END = 2;
  private static final int DELETE = 3;
  private static final int SUPERSEDED = 4;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private FeedCodec() {}

  /** Returns the approximate heap size of a decoded {@code entry}. */
  public static int estimateBytes(FeedEntry entry) {
    return ENTRY_OVERHEAD_BYTES
        + entry.stream().length()
        + entry.producer().length()
        + entry.reason().length()
        + Strings.nullToEmpty(entry.next()).length();
  }

  public static void writeEntry(ByteBuf output, FeedEntry entry) {
    output.writeByte(
        switch (entry.type()) {
          case COMMIT -> COMMIT;
          case END -> END;
          case DELETE -> DELETE;
          case SUPERSEDED -> SUPERSEDED;
        });
    writeString(output, entry.stream());
    writeVarLong(output, entry.incarnation());
    writeVarLong(output, entry.offset());
    writeVarLong(output, entry.recordCount());
    writeString(output, entry.producer());
    writeEpoch(output, entry.epoch());
    writeVarLong(output, entry.committedAtMs());
    writeString(output, entry.reason());
    writeOptional(output, entry.next(), Fields::writeString);
  }

  public static FeedEntry readEntry(ByteBuf input) {
    return new FeedEntry(
        readType(input),
        readString(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        readString(input),
        readEpoch(input),
        readVarLong(input),
        readString(input),
        readOptional(input, Fields::readString));
  }

  private static FeedEntry.Type readType(ByteBuf input) {
    int type = readVarInt(input);
    return switch (type) {
      case COMMIT -> FeedEntry.Type.COMMIT;
      case END -> FeedEntry.Type.END;
      case DELETE -> FeedEntry.Type.DELETE;
      case SUPERSEDED -> FeedEntry.Type.SUPERSEDED;
      default -> throw new MalformedDataException("unknown feed entry type " + type);
    };
  }

  static void writeDescribe(ByteBuf output, Query.DescribeFeed query) {
    writeVarLong(output, query.hash());
    writeString(output, query.prefix());
  }

  static Query.DescribeFeed readDescribe(ByteBuf input) {
    return new Query.DescribeFeed(readVarLong(input), readString(input));
  }

  static void writeRead(ByteBuf output, Query.ReadFeed query) {
    writeVarLong(output, query.hash());
    writeString(output, query.prefix());
    writeVarLong(output, query.position().startHash());
    writeVarLong(output, query.position().endHash());
    writeVarLong(output, Integer.toUnsignedLong(query.position().historyId()));
    writeVarLong(output, query.position().sequence());
    writeVarLong(output, query.endSequence());
    writeVarLong(output, query.limit());
  }

  static Query.ReadFeed readRead(ByteBuf input) {
    return new Query.ReadFeed(
        readVarLong(input),
        readString(input),
        new FeedPosition(
            readVarLong(input), readVarLong(input), (int) readVarLong(input), readVarLong(input)),
        readVarLong(input),
        readVarInt(input));
  }

  static void writeDescription(ByteBuf output, Response.FeedDescribed description) {
    writeVarLong(output, description.endHash());
    writeList(output, description.segments(), FeedCodec::writeSegment);
    writeVarLong(output, description.retainedSequence());
  }

  static Response.FeedDescribed readDescription(ByteBuf input) {
    return new Response.FeedDescribed(
        readVarLong(input), readList(input, FeedCodec::readSegment), readVarLong(input));
  }

  static void writeEntries(ByteBuf output, Response.FeedEntries page) {
    writeVarLong(output, page.endHash());
    writeOptional(output, page.ancestor(), FeedCodec::writeSegment);
    writeList(output, page.entries(), FeedCodec::writeSequencedEntry);
    writeVarLong(output, page.nextSequence());
    writeVarLong(output, page.logEndSequence());
  }

  static Response.FeedEntries readEntries(ByteBuf input) {
    return new Response.FeedEntries(
        readVarLong(input),
        readOptional(input, FeedCodec::readSegment),
        readList(input, FeedCodec::readSequencedEntry),
        readVarLong(input),
        readVarLong(input));
  }

  private static void writeSequencedEntry(ByteBuf output, SequencedFeedEntry item) {
    writeVarLong(output, item.sequence());
    writeEntry(output, item.entry());
  }

  private static SequencedFeedEntry readSequencedEntry(ByteBuf input) {
    return new SequencedFeedEntry(readVarLong(input), readEntry(input));
  }

  private static void writeSegment(ByteBuf output, FeedSegment segment) {
    writeVarLong(output, segment.hash());
    writeVarLong(output, Integer.toUnsignedLong(segment.historyId()));
    writeVarLong(output, segment.firstSequence());
    writeVarLong(output, segment.endSequence());
  }

  private static FeedSegment readSegment(ByteBuf input) {
    return new FeedSegment(
        readVarLong(input), (int) readVarLong(input), readVarLong(input), readVarLong(input));
  }
}
