package io.epochstream.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.AsyncClient;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.testkit.history.HistoryEvent;
import io.epochstream.testkit.history.Payloads;
import io.epochstream.testkit.history.WriterHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends the writes that must add nothing to a stream: duplicates, replays, second writers and
 * writes after the close. They are raw requests, because an attempt writer stops at its first
 * refusal and would hide how the store treats the rest.
 */
final class ExtraWrites {
  private static final int MAX_REPLAYED_STEPS = 3;
  private static final long MAX_DUPLICATE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final RecordSource LATE_RECORDS = (writer, sequence) -> "late".getBytes(UTF_8);

  private final EngineContext context;

  ExtraWrites(EngineContext context) {
    this.context = context;
  }

  void scheduleDuplicate(AsyncClient client, AttemptId attempt, int sequence, byte[] record) {
    long timeNanos =
        context.loop.nanoTime() + context.executionRandom.nextLong(MAX_DUPLICATE_DELAY_NANOS);
    context.timers.schedule(
        timeNanos,
        () -> {
          context.counters.increment(EngineCounter.DUPLICATE_APPENDS);
          sendAppend(client, attempt, sequence, List.of(record));
        });
  }

  /**
   * Replays the current run on a new worker, whose adapter fails to suppress the writes of the
   * latest completed steps. Each is reissued under its original writer id or under a new one.
   */
  void replayRun(Workflow workflow) {
    AsyncClient client = pickClient();
    for (RunHistory.CompletedStep step : workflow.run.replayEvents(MAX_REPLAYED_STEPS)) {
      long writer = context.drawBoolean(0.5) ? step.writer() : context.createWriterId();
      HistoryEvent.AttemptStarted start =
          new HistoryEvent.AttemptStarted(
              writer,
              workflow.getStream(),
              workflow.getProducer(),
              step.epoch(),
              step.concurrentTasks(),
              0,
              true);
      if (writer != step.writer()) {
        context.history.add(start);
      }
      AttemptId attempt = writeAttempt(client, start, step.records(), step.recordCount());
      client.send(new Command.Commit(attempt), response -> {});
      context.counters.increment(EngineCounter.STEPS_REPLAYED);
    }
  }

  /**
   * Races the execution {@code first} for its epoch. The engine never accepts this writer's
   * completion.
   */
  void writeAsSecondWriter(HistoryEvent.AttemptStarted first, RecordSource records) {
    context.counters.increment(EngineCounter.SECOND_WRITERS);
    writeAsNewWriter(
        first.stream(), first.producer(), first.epoch(), first.concurrentTasks(), records);
  }

  /** Writes as a producer that has no fence, so that only the close can refuse it. */
  void maybeWriteAfterClose(Workflow workflow) {
    if (!context.readBackStarted
        && context.history.isCloseAcknowledged(workflow.getStream())
        && context.drawBoolean(context.options.faults().lateWriteRate())) {
      context.counters.increment(EngineCounter.LATE_WRITES);
      writeAsNewWriter(workflow.getStream(), "orphan", new Epoch(1, 2, 1), List.of(), LATE_RECORDS);
    }
  }

  private void writeAsNewWriter(
      String stream,
      String producer,
      Epoch epoch,
      List<Long> concurrentTasks,
      RecordSource records) {
    HistoryEvent.AttemptStarted start =
        new HistoryEvent.AttemptStarted(
            context.createWriterId(), stream, producer, epoch, concurrentTasks, 0, false);
    context.history.add(start);
    writeAttempt(pickClient(), start, records, 1);
  }

  private AttemptId writeAttempt(
      AsyncClient client,
      HistoryEvent.AttemptStarted start,
      RecordSource records,
      int recordCount) {
    AttemptId attempt =
        new AttemptId(
            start.stream(), start.producer(), start.epoch(), Payloads.formatWriter(start.writer()));
    client.send(
        new Command.Open(
            attempt,
            context.loop.currentTimeMillis(),
            start.concurrentTasks(),
            0,
            ContentKind.DEFAULT_CONTENT_TYPE,
            ""),
        response -> {});
    for (int sequence = 0; sequence < recordCount; ) {
      List<byte[]> batch = new ArrayList<>();
      for (int batchBytes = 0; batchBytes < MAX_BATCH_BYTES && sequence < recordCount; sequence++) {
        byte[] record = records.createRecord(start.writer(), sequence);
        batch.add(record);
        batchBytes += record.length;
      }
      sendAppend(client, attempt, sequence - batch.size(), batch);
    }
    client.send(new Command.Prepare(attempt, recordCount, false), response -> {});
    return attempt;
  }

  private void sendAppend(
      AsyncClient client, AttemptId attempt, long sequence, List<byte[]> records) {
    long writer = Payloads.parseWriter(attempt.writer());
    WriterHistory history = context.history.getWriter(attempt.stream(), writer);
    history.onAppendSent(sequence + records.size());
    client.send(
        new Command.Append(attempt, sequence, RecordBatch.of(records)),
        response ->
            history.add(
                response instanceof Response.Refused refusal
                    ? new HistoryEvent.RequestRefused(writer, "Append", refusal.code())
                    : new HistoryEvent.AppendAcknowledged(
                        writer, ((Response.Appended) response).nextSequence())));
  }

  private AsyncClient pickClient() {
    return context.workers.pickWorker(context.executionRandom).client;
  }
}
