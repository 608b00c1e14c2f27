package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CaseFormat;
import io.epochstream.client.feed.FeedItem;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.StreamNames;
import io.epochstream.protocol.wire.FeedCodec;
import java.util.List;

/** The JSON form of a {@link FeedPage}, on a single line. */
public final class FeedFormat {
  /** Covers the names and numbers of an item's fields. */
  private static final int FIELD_BYTES = 256;

  private FeedFormat() {}

  public static byte[] encodePage(FeedPage page) {
    // An array that grows would double, and be up to three times as large as the page meanwhile.
    JsonOutput output =
        new JsonOutput(estimateBytes(page)).writeRaw("{\"commits\":[".getBytes(UTF_8));
    for (int index = 0; index < page.items().size(); index++) {
      if (index > 0) {
        output.writeAscii(',');
      }
      writeItem(output, page.items().get(index));
    }
    output.writeAscii(']');
    startField(output, "nextCursor").writeString(page.nextCursor());
    startField(output, "upToDate").writeRaw(JsonReplies.serialize(page.upToDate()));
    return output.writeAscii('}').toByteArray();
  }

  private static int estimateBytes(FeedPage page) {
    long sizeBytes = (long) FIELD_BYTES + page.nextCursor().length();
    for (FeedItem item : page.items()) {
      sizeBytes +=
          FIELD_BYTES + FeedCodec.estimateBytes(item.entry()) + item.contentType().length();
      if (item.records() != null) {
        sizeBytes +=
            RecordFormats.estimateArraySize(item.records(), ContentKind.of(item.contentType()));
      }
    }
    return Math.toIntExact(sizeBytes);
  }

  private static void writeItem(JsonOutput output, FeedItem item) {
    FeedEntry entry = item.entry();
    output.writeRaw("{\"type\":".getBytes(UTF_8)).writeString(formatConstant(entry.type()));
    startField(output, "stream").writeSingleLineString(entry.stream());
    startField(output, "generation")
        .writeSingleLineString(StreamNames.getGeneration(entry.stream()));
    startField(output, "incarnation").writeNumber(entry.incarnation());
    startField(output, "committedAtMs").writeNumber(entry.committedAtMs());
    startField(output, "recordCount").writeNumber(entry.recordCount());
    if (entry.type() == FeedEntry.Type.COMMIT) {
      Epoch epoch = entry.epoch();
      startField(output, "offset").writeNumber(entry.offset());
      startField(output, "producer").writeSingleLineString(entry.producer());
      startField(output, "epoch")
          .writeRaw(JsonReplies.serialize(List.of(epoch.run(), epoch.task(), epoch.attempt())));
    } else if (entry.type() == FeedEntry.Type.END) {
      startField(output, "offset").writeNumber(entry.offset());
      startField(output, "reason").writeSingleLineString(entry.reason());
    }
    if (entry.next() != null) {
      startField(output, "next").writeSingleLineString(entry.next());
    }
    if (item.omission() != null) {
      startField(output, "recordsOmitted").writeString(formatConstant(item.omission()));
    }
    if (item.records() != null) {
      startField(output, "contentType").writeSingleLineString(item.contentType());
      RecordFormats.writeRecordsField(output, item.records(), ContentKind.of(item.contentType()));
    }
    output.writeAscii('}');
  }

  private static String formatConstant(Enum<?> constant) {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, constant.name());
  }

  private static JsonOutput startField(JsonOutput output, String name) {
    return output.writeRaw((",\"" + name + "\":").getBytes(UTF_8));
  }
}
