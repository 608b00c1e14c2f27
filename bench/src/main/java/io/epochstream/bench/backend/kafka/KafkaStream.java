package io.epochstream.bench.backend.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.bench.backend.DeliveredRecords;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.history.ReaderHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One stream within the topic: the messages with its name as their key. A message is a record, or a
 * commit marker that gives the preceding records their epoch and offset. A marker starts with a
 * zero byte, which no generated record does.
 *
 * <p>{@link #consumeMessage} runs on the thread of the partition's consumer, and everything else on
 * the stream's event loop.
 */
final class KafkaStream {
  private static final byte MARKER_PREFIX = 0;
  private static final int MARKER_BYTES = 1 + 4 * Long.BYTES;

  final byte[] key;
  final int partition;

  /** The offset after the latest commit that was sent. */
  long nextOffset;

  private final EventLoop loop;
  private final String name;
  private final List<Commit> consumedCommits = new ArrayList<>(1);
  private final List<Reader> readers = new CopyOnWriteArrayList<>();
  private long consumedOffset;
  private DeliveredRecords uncommittedRecords = new DeliveredRecords();

  /** A commit with the verified identities of its records, but without their bytes. */
  private record Commit(long offset, Epoch epoch, DeliveredRecords records) {}

  KafkaStream(EventLoop loop, String name, int partition) {
    this.loop = loop;
    this.name = name;
    this.partition = partition;
    key = name.getBytes(UTF_8);
  }

  static byte[] encodeMarker(long offset, Epoch epoch) {
    return ByteBuffer.allocate(MARKER_BYTES)
        .put(MARKER_PREFIX)
        .putLong(offset)
        .putLong(epoch.run())
        .putLong(epoch.task())
        .putLong(epoch.attempt())
        .array();
  }

  void consumeMessage(byte[] value) {
    if (value[0] != MARKER_PREFIX) {
      uncommittedRecords.visitRecord(value, 0, value.length);
      return;
    }
    ByteBuffer marker = ByteBuffer.wrap(value).position(1);
    Commit commit =
        new Commit(
            marker.getLong(),
            new Epoch(marker.getLong(), marker.getLong(), marker.getLong()),
            uncommittedRecords);
    uncommittedRecords = new DeliveredRecords();
    loop.execute(() -> deliverCommit(commit));
  }

  private void deliverCommit(Commit commit) {
    consumedCommits.add(commit);
    consumedOffset = commit.offset() + commit.records().getRecordCount();
    for (Reader reader : readers) {
      if (commit.offset() >= reader.startOffset) {
        reader.listener.onRecords(
            commit.offset(), AttemptId.DEFAULT_PRODUCER, commit.epoch(), commit.records());
      }
      reader.checkCaughtUp();
    }
  }

  /** Adds a reader that starts after the latest commit that was sent. */
  ReaderTransport.ReaderConnection addReader(DeliveryListener listener) {
    Reader reader = new Reader(listener);
    readers.add(reader);
    loop.execute(reader::checkCaughtUp);
    return reader;
  }

  boolean isConsumed() {
    return consumedOffset >= nextOffset;
  }

  /** Passes everything that the consumer has read to the checker, as one reader of the stream. */
  void checkConsumedCommits(History history) {
    ReaderHistory reader = history.startReader(name, false, 0);
    for (Commit commit : consumedCommits) {
      reader.onRecords(
          commit.offset(),
          AttemptId.DEFAULT_PRODUCER,
          commit.epoch(),
          commit.records().getRanges());
    }
    reader.onFinalTail();
    reader.stop();
  }

  private final class Reader implements ReaderTransport.ReaderConnection {
    private final DeliveryListener listener;
    private final long startOffset = nextOffset;
    private boolean caughtUp;

    Reader(DeliveryListener listener) {
      this.listener = listener;
    }

    void checkCaughtUp() {
      if (!caughtUp && consumedOffset >= startOffset && readers.contains(this)) {
        caughtUp = true;
        listener.onCaughtUp(startOffset);
      }
    }

    @Override
    public @Nullable String getResumeToken() {
      return null;
    }

    @Override
    public void close() {
      readers.remove(this);
    }

    @Override
    public void leaveHalfOpen() {
      throw new UnsupportedOperationException("a Kafka reader has no connection of its own");
    }
  }
}
