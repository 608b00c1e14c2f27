package io.epochstream.gateway.http.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.tail.TailEvent;
import io.epochstream.gateway.http.format.ConversationFormat;
import io.epochstream.gateway.http.format.JsonOutput;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.format.RecordFormats;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.sse.SseWriter;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.runtime.EventLoop;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@code event} and {@code data} lines of {@code /v1/events}, once for all readers on a
 * loop.
 */
public final class EventEncoder {
  private static final int MAX_RETAINED_BYTES = 256 << 10;
  private static final int MIN_LARGE_ENCODING_BYTES = OutputBudget.EXEMPT_BYTES;
  private static final int MANY_READERS = 16;

  private static final byte[] PROVISIONAL_EVENT = encodeEventStart("provisional");
  private static final byte[] RECORDS_EVENT = encodeEventStart("records");
  private static final byte[] COMMIT_EVENT = encodeEventStart("commit");
  private static final byte[] PRODUCER = encodeFieldStart("producer");
  private static final byte[] EPOCH = encodeFieldStart("epoch");
  private static final byte[] SEQUENCE = encodeFieldStart("sequence");
  private static final byte[] OFFSET = encodeFieldStart("offset");
  private static final byte[] RECORD_COUNT = encodeFieldStart("recordCount");
  private static final byte[] ROLLBACK_COUNT = encodeFieldStart("rollbackCount");
  private static final byte[] COMMITTED_AT = encodeFieldStart("committedAtMs");
  private static final byte[] EVENT_END = "}\n".getBytes(UTF_8);
  private static final byte[] DEFAULT_PRODUCER = JsonReplies.serialize(AttemptId.DEFAULT_PRODUCER);

  private final EventLoop loop;
  private JsonOutput output = new JsonOutput(0);

  /**
   * Those made since the loop last ran its tasks. Readers that share a page each get all of its
   * events in turn, so {@link #lastEvent} does not cover them.
   */
  private final IdentityHashMap<TailEvent, Encoding> largeEncodings = new IdentityHashMap<>();

  /**
   * The stream's name in {@link #lastEvent}'s encoding. The readers of a generation and of its
   * alias share events, but not that name.
   */
  private byte[] lastQuotedName = {};

  private @Nullable TailEvent lastEvent;

  /**
   * The encoding that the readers of {@link #lastEvent} share, or null while each copies it from
   * {@link #output}.
   */
  private byte @Nullable [] sharedEncoding;

  private int lastEventReaderCount;

  private static final class Encoding {
    final byte[] quotedName;
    final byte[] bytes;

    Encoding(byte[] quotedName, byte[] bytes) {
      this.quotedName = quotedName;
      this.bytes = bytes;
    }
  }

  public EventEncoder(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Appends the encoding of {@code event} to {@code writer}.
   *
   * @param quotedName the event's stream name as a JSON string
   */
  @SuppressWarnings("ReferenceEquality") // Cursors share an event by identity.
  void writeEvent(SseWriter writer, TailEvent event, byte[] quotedName, ContentKind kind) {
    if (event != lastEvent || !Arrays.equals(quotedName, lastQuotedName)) {
      lastEventReaderCount = event == lastEvent ? lastEventReaderCount : 0;
      lastEvent = event;
      lastQuotedName = quotedName;
      Encoding large = largeEncodings.isEmpty() ? null : largeEncodings.get(event);
      sharedEncoding =
          large != null && Arrays.equals(large.quotedName, quotedName) ? large.bytes : null;
      if (sharedEncoding == null) {
        encodeEvent(event, quotedName, kind);
      }
    }
    lastEventReaderCount++;
    if (sharedEncoding == null && hasManyReaders()) {
      sharedEncoding = output.toByteArray();
    }
    if (sharedEncoding == null) {
      writer.writeCopy(output.getArray(), output.getSize());
    } else {
      writer.writeBytes(sharedEncoding);
    }
  }

  /** Returns whether the last encoded event has already gone to many other readers. */
  boolean hasManyReaders() {
    return lastEventReaderCount > MANY_READERS;
  }

  private void encodeEvent(TailEvent event, byte[] quotedName, ContentKind kind) {
    output.clear();
    writeFields(event, quotedName, kind);
    output.writeRaw(EVENT_END);
    int sizeBytes = output.getSize();
    if (sizeBytes >= MIN_LARGE_ENCODING_BYTES) {
      if (largeEncodings.isEmpty()) {
        loop.execute(this::releaseLargeEncodings);
      }
      sharedEncoding = output.removeBytes();
      largeEncodings.put(event, new Encoding(quotedName, sharedEncoding));
    }
    if (sizeBytes > MAX_RETAINED_BYTES) {
      output = new JsonOutput(0);
    }
  }

  private void releaseLargeEncodings() {
    largeEncodings.clear();
    lastEvent = null;
    sharedEncoding = null;
  }

  private void writeFields(TailEvent event, byte[] quotedName, ContentKind kind) {
    if (event instanceof TailEvent.Provisional staged) {
      output.writeRaw(PROVISIONAL_EVENT).writeRaw(quotedName);
      writeAttempt(staged.producer(), staged.epoch());
      writeNumber(SEQUENCE, staged.sequence());
      if (staged.rollbackCount() > 0) {
        writeNumber(ROLLBACK_COUNT, staged.rollbackCount());
      }
      RecordFormats.writeRecordsField(output, staged.records(), kind);
    } else if (event instanceof TailEvent.Records records) {
      output.writeRaw(RECORDS_EVENT).writeRaw(quotedName);
      writeNumber(OFFSET, records.offset());
      writeCommitTime(records.committedAtMs());
      writeAttempt(records.producer(), records.epoch());
      RecordFormats.writeRecordsField(output, records.records(), kind);
    } else if (event instanceof TailEvent.Commit commit) {
      output.writeRaw(COMMIT_EVENT).writeRaw(quotedName);
      writeAttempt(commit.producer(), commit.epoch());
      writeNumber(OFFSET, commit.offset());
      writeNumber(RECORD_COUNT, commit.recordCount());
      writeCommitTime(commit.committedAtMs());
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      output.writeRaw(encodeEventStart("withdraw")).writeRaw(quotedName);
      writeAttempt(withdraw.producer(), withdraw.epoch());
    } else if (event instanceof TailEvent.End end) {
      output.writeRaw(encodeEventStart("end")).writeRaw(quotedName);
      writeNumber(OFFSET, end.offset());
      output.writeRaw(encodeFieldStart("reason")).writeSingleLineString(end.reason());
      if (end.next() != null) {
        output.writeRaw(encodeFieldStart("next")).writeSingleLineString(end.next());
      }
    } else if (event instanceof TailEvent.Conversation conversation) {
      output
          .writeRaw(encodeEventStart(ConversationFormat.getType(conversation.entry())))
          .writeRaw(quotedName);
      ConversationFormat.writeFields(output, conversation.entry(), kind);
    } else if (event instanceof TailEvent.CaughtUp caughtUp) {
      output.writeRaw(encodeEventStart("caught-up")).writeRaw(quotedName);
      writeNumber(OFFSET, caughtUp.offset());
    } else {
      output.writeRaw(encodeEventStart("reset")).writeRaw(quotedName);
    }
  }

  private void writeAttempt(String producer, Epoch epoch) {
    output.writeRaw(PRODUCER);
    if (producer.equals(AttemptId.DEFAULT_PRODUCER)) {
      output.writeRaw(DEFAULT_PRODUCER);
    } else {
      output.writeSingleLineString(producer);
    }
    output.writeRaw(EPOCH).writeAscii('[').writeNumber(epoch.run()).writeAscii(',');
    output.writeNumber(epoch.task()).writeAscii(',').writeNumber(epoch.attempt()).writeAscii(']');
  }

  private void writeCommitTime(long committedAtMs) {
    if (committedAtMs != 0) {
      writeNumber(COMMITTED_AT, committedAtMs);
    }
  }

  private void writeNumber(byte[] fieldStart, long value) {
    output.writeRaw(fieldStart).writeNumber(value);
  }

  private static byte[] encodeEventStart(String name) {
    return ("event: " + name + "\ndata: {\"stream\":").getBytes(UTF_8);
  }

  private static byte[] encodeFieldStart(String name) {
    return (",\"" + name + "\":").getBytes(UTF_8);
  }
}
