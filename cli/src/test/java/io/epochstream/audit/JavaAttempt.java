package io.epochstream.audit;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes one attempt with the Java client, and records in a transcript what the client
 * acknowledges. Refusals are thrown.
 */
final class JavaAttempt {
  private final Transcript transcript;
  private final Attempt attempt;
  private final List<Long> concurrentTasks;
  private final AttemptWriter writer;
  private final long openedNanos = System.nanoTime();
  private final List<String> unacknowledgedRecords = new ArrayList<>();
  private int acknowledgedCount;
  private long lastAppendNanos;

  JavaAttempt(
      EpochStreamClient client,
      Transcript transcript,
      Attempt attempt,
      List<Long> concurrentTasks) {
    this.transcript = transcript;
    this.attempt = attempt;
    this.concurrentTasks = concurrentTasks;
    Epoch epoch = new Epoch(attempt.run(), attempt.task(), attempt.number());
    writer =
        client.openAttempt(
            AttemptSpec.builder(attempt.stream(), epoch, System.currentTimeMillis())
                .producer(attempt.producer())
                .writer(attempt.writer())
                .concurrentTasks(concurrentTasks)
                .build());
  }

  Attempt getAttempt() {
    return attempt;
  }

  /** Queues {@code record}, which must need no escapes, as a JSON string. */
  void appendRecord(String record) {
    lastAppendNanos = System.nanoTime();
    unacknowledgedRecords.add(Transcript.abbreviateRecord(record));
    writer.append('"' + record + '"');
  }

  void flush() {
    writer.flush();
    recordAcknowledgements();
  }

  void prepare() {
    writer.prepare();
    recordAcknowledgements();
  }

  void commit() {
    long sentNanos = System.nanoTime();
    Response.Committed result = writer.commit();
    recordExchange(
        "commit",
        Map.of(),
        Map.of("offset", result.offset(), "recordCount", result.recordCount()),
        sentNanos);
  }

  void abort() {
    writer.abort();
  }

  private void recordAcknowledgements() {
    if (acknowledgedCount == 0) {
      recordExchange("open", Map.of("concurrentTasks", concurrentTasks), Map.of(), openedNanos);
    }
    recordExchange(
        "append",
        Map.of("sequence", acknowledgedCount, "records", unacknowledgedRecords),
        Map.of(),
        lastAppendNanos);
    acknowledgedCount += unacknowledgedRecords.size();
    unacknowledgedRecords.clear();
  }

  private void recordExchange(String operation, Object request, Object response, long sentNanos) {
    transcript.exchanges.add(
        new Transcript.Exchange(
            attempt,
            operation,
            Json.toTree(request),
            Reply.OK,
            Json.toTree(response),
            sentNanos,
            System.nanoTime()));
  }
}
