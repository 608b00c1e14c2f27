package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.HistoryPage;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamInfo;
import java.util.List;

/** The JSON form of a {@link ConversationEntry}, in events and in pages. */
public final class ConversationFormat {
  private ConversationFormat() {}

  /** Returns the name of the entry's event. */
  public static String getType(ConversationEntry entry) {
    if (entry instanceof ConversationEntry.Records) {
      return "records";
    }
    if (entry instanceof ConversationEntry.DataLost) {
      return StreamInfo.REASON_DATA_LOST;
    }
    return entry instanceof ConversationEntry.Fork ? "superseded" : "omitted";
  }

  /** Writes the fields of {@code entry}, each after a comma. */
  public static void writeFields(JsonOutput output, ConversationEntry entry, ContentKind kind) {
    startField(output, "offset").writeNumber(entry.offset());
    if (entry instanceof ConversationEntry.DataLost) {
      return;
    }
    if (!entry.generation().isEmpty()) {
      startField(output, "generation").writeSingleLineString(entry.generation());
    }
    if (entry instanceof ConversationEntry.Records records) {
      Epoch epoch = records.epoch();
      startField(output, "producer").writeSingleLineString(records.producer());
      startField(output, "epoch")
          .writeRaw(JsonReplies.serialize(List.of(epoch.run(), epoch.task(), epoch.attempt())));
      if (records.committedAtMs() != 0) {
        startField(output, "committedAtMs").writeNumber(records.committedAtMs());
      }
      RecordFormats.writeRecordsField(output, records.records(), kind);
    } else if (entry instanceof ConversationEntry.Fork fork) {
      startField(output, "next").writeSingleLineString(fork.next());
      startField(output, "discarded")
          .writeRaw(
              JsonReplies.serialize(
                  fork.discarded().stream()
                      .map(range -> List.of(range.fromOffset(), range.toOffset()))
                      .toList()));
    } else {
      startField(output, "recordCount").writeNumber(entry.getEndOffset() - entry.offset());
    }
  }

  public static byte[] encodePage(HistoryPage page) {
    StreamInfo stream = page.stream();
    JsonOutput output = new JsonOutput(0).writeRaw("{\"entries\":[".getBytes(UTF_8));
    long nextOffset = page.offset();
    for (ConversationEntry entry : page.entries()) {
      if (nextOffset > page.offset()) {
        output.writeAscii(',');
      }
      output.writeRaw("{\"type\":".getBytes(UTF_8)).writeString(getType(entry));
      writeFields(output, entry, ContentKind.of(stream.contentType()));
      output.writeAscii('}');
      nextOffset = entry.getEndOffset();
    }
    output.writeAscii(']');
    startField(output, "contentType").writeSingleLineString(stream.contentType());
    startField(output, "startOffset")
        .writeString(TextValues.formatOffset(stream.incarnation(), page.offset()));
    startField(output, "endOffset")
        .writeString(TextValues.formatOffset(stream.incarnation(), page.endOffset()));
    startField(output, "hasEarlier").writeRaw(JsonReplies.serialize(page.hasEarlier()));
    startField(output, "nextOffset")
        .writeString(TextValues.formatOffset(stream.incarnation(), nextOffset));
    startField(output, "upToDate")
        .writeRaw(JsonReplies.serialize(nextOffset == stream.nextOffset()));
    return output.writeAscii('}').toByteArray();
  }

  private static JsonOutput startField(JsonOutput output, String name) {
    return output.writeRaw((",\"" + name + "\":").getBytes(UTF_8));
  }
}
