package io.epochstream.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@code event} and {@code data} lines of {@code /v1/events}, once for all readers on a
 * loop.
 */
final class EventEncoder {
  private final EventLoop loop;

  /** The encodings made since the loop last ran its tasks. An event's fan-out ends before then. */
  private @Nullable IdentityHashMap<TailEvent, ByteBuf> encodings;

  EventEncoder(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a buffer that the caller must copy or retain before it returns to the loop. */
  ByteBuf getEncoding(TailEvent event, ContentKind kind) {
    if (encodings == null) {
      IdentityHashMap<TailEvent, ByteBuf> batch = new IdentityHashMap<>();
      loop.execute(
          () -> {
            encodings = null;
            batch.values().forEach(ByteBuf::release);
          });
      encodings = batch;
    }
    return encodings.computeIfAbsent(event, unused -> encodeEvent(event, kind));
  }

  private static ByteBuf encodeEvent(TailEvent event, ContentKind kind) {
    EventBuilder builder;
    if (event instanceof TailEvent.Provisional staged) {
      builder =
          new EventBuilder("provisional", event)
              .putAttempt(staged.producer(), staged.epoch())
              .putNumber("sequence", staged.sequence())
              .putRecords(staged.records(), kind);
    } else if (event instanceof TailEvent.Records records) {
      builder =
          new EventBuilder("records", event)
              .putNumber("offset", records.offset())
              .putAttempt(records.producer(), records.epoch())
              .putRecords(records.records(), kind);
    } else if (event instanceof TailEvent.Commit commit) {
      builder =
          new EventBuilder("commit", event)
              .putAttempt(commit.producer(), commit.epoch())
              .putNumber("offset", commit.offset())
              .putNumber("recordCount", commit.recordCount());
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      builder =
          new EventBuilder("withdraw", event).putAttempt(withdraw.producer(), withdraw.epoch());
    } else if (event instanceof TailEvent.End end) {
      builder =
          new EventBuilder("end", event)
              .putNumber("offset", end.offset())
              .putString("reason", end.reason());
    } else if (event instanceof TailEvent.CaughtUp caughtUp) {
      builder = new EventBuilder("caught-up", event).putNumber("offset", caughtUp.offset());
    } else {
      builder = new EventBuilder("reset", event);
    }
    return builder.writeText("}\n").output;
  }

  /** Writes a JSON object directly, since Jackson cannot embed raw UTF-8 without decoding it. */
  private static final class EventBuilder {
    final ByteBuf output = ByteBufAllocator.DEFAULT.ioBuffer(512);

    EventBuilder(String eventName, TailEvent event) {
      writeText("event: " + eventName + "\ndata: {\"stream\":");
      RecordFormats.writeJsonString(output, event.stream());
    }

    EventBuilder putAttempt(String producer, Epoch epoch) {
      return putString("producer", producer)
          .writeText(
              ",\"epoch\":[" + epoch.run() + "," + epoch.task() + "," + epoch.attempt() + "]");
    }

    EventBuilder putNumber(String name, long value) {
      return writeText(",\"" + name + "\":" + value);
    }

    EventBuilder putString(String name, String value) {
      RecordFormats.writeJsonString(writeText(",\"" + name + "\":").output, value);
      return this;
    }

    EventBuilder putRecords(RecordBatch records, ContentKind kind) {
      writeText(",\"records\":").output.ensureWritable(records.getSizeBytes() + 4);
      RecordFormats.writeSingleLineArray(output, records, kind);
      return this;
    }

    EventBuilder writeText(String text) {
      output.writeCharSequence(text, US_ASCII);
      return this;
    }
  }
}
