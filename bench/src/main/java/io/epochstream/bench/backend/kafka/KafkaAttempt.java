package io.epochstream.bench.backend.kafka;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Writes one attempt as one message per record. Calls and callbacks are on its event loop. */
abstract class KafkaAttempt {
  final EventLoop loop;
  private final KafkaStream stream;
  private final Epoch epoch;
  private final long offset;
  private long recordCount;
  private long acknowledgedCount;
  private @Nullable Runnable onAllAcknowledged;

  KafkaAttempt(EventLoop loop, KafkaStream stream, Epoch epoch) {
    this.loop = loop;
    this.stream = stream;
    this.epoch = epoch;
    offset = stream.nextOffset;
  }

  /** Runs {@code onPrepared} once all records are durable. */
  abstract void prepareAttempt(Runnable onPrepared);

  abstract void commitAttempt(Consumer<Response> callback);

  /** Releases an attempt that was still running at the end of the load. */
  abstract void cancelAttempt();

  /** Sends {@code message} after all earlier ones. */
  abstract void sendMessage(
      ProducerRecord<byte[], byte[]> message, @Nullable Runnable onAcknowledged);

  final void appendRecords(RecordBatch batch, Consumer<Response> callback) {
    long endSequence = recordCount + batch.getRecordCount();
    for (byte[] record : batch.toList()) {
      sendMessage(
          createMessage(record),
          ++recordCount < endSequence ? null : () -> acknowledgeRecords(endSequence, callback));
    }
  }

  private void acknowledgeRecords(long endSequence, Consumer<Response> callback) {
    acknowledgedCount = endSequence;
    callback.accept(new Response.Appended(endSequence));
    if (onAllAcknowledged != null && acknowledgedCount == recordCount) {
      onAllAcknowledged.run();
    }
  }

  final void awaitAcknowledgements(Runnable continuation) {
    if (acknowledgedCount == recordCount) {
      loop.execute(continuation);
    } else {
      onAllAcknowledged = continuation;
    }
  }

  /** Assigns the attempt's offsets, and passes them to {@code callback} once they are durable. */
  final void sendMarker(Consumer<Response> callback) {
    Response committed = new Response.Committed(offset, recordCount);
    sendMessage(
        createMessage(KafkaStream.encodeMarker(offset, epoch)), () -> callback.accept(committed));
    stream.nextOffset += recordCount;
  }

  /** Returns the offsets of an aborted marker, if one was sent, to the stream. */
  final void releaseOffsets() {
    stream.nextOffset = offset;
  }

  private ProducerRecord<byte[], byte[]> createMessage(byte[] value) {
    return new ProducerRecord<>(KafkaClients.TOPIC, stream.partition, stream.key, value);
  }
}
