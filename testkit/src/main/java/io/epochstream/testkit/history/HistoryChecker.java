package io.epochstream.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import io.epochstream.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history one event at a time, with constant memory per attempt and per reader. It shares
 * no logic with the store: all expectations follow from the engine's decisions and the real-time
 * order of requests and acknowledgements.
 */
final class HistoryChecker {
  final Violations violations = new Violations();
  private final VisibilityCheck visibility = new VisibilityCheck();
  private final Map<String, StreamModel> streams = new HashMap<>();
  private final Long2ObjectMap<AttemptModel> attempts = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<ReaderChecker> readers = new Long2ObjectOpenHashMap<>();
  private final Consumer<AttemptModel> settlementListener = this::removeSettledAttempt;

  /** The streams of the settled attempts, which have left {@link #attempts}. Null if disabled. */
  private @Nullable Long2ObjectMap<StreamModel> settledWriters = new Long2ObjectOpenHashMap<>();

  private long attemptCount;
  private long completedRecordCount;
  private long receivedRecordCount;

  /**
   * Checks {@code event} against all earlier events.
   *
   * @throws IllegalArgumentException if it names a writer or reader that has not started
   */
  void checkEvent(long timeNanos, HistoryEvent event) {
    if (event instanceof HistoryEvent.WriterEvent writerEvent) {
      checkWriterEvent(timeNanos, getAttempt(writerEvent.writer()), writerEvent);
    } else if (event instanceof HistoryEvent.ReaderEvent readerEvent) {
      checkReaderEvent(timeNanos, getReader(readerEvent.reader()), readerEvent);
    } else if (event instanceof HistoryEvent.AttemptStarted start) {
      AttemptModel attempt = new AttemptModel(start, getStream(start.stream()));
      checkArgument(
          attempts.put(start.writer(), attempt) == null, "writer %s started twice", start.writer());
      attempt.stream.addAttempt(attempt);
      attemptCount++;
    } else if (event instanceof HistoryEvent.ReaderStarted start) {
      readers.put(
          start.reader(),
          new ReaderChecker(
              timeNanos, start, getStream(start.stream()), attempts::get, violations, visibility));
    } else if (event instanceof HistoryEvent.WorkflowTerminated terminated) {
      StreamModel stream = getStream(terminated.stream());
      stream.workflowEnded = true;
      stream.verified = false;
    } else if (event instanceof HistoryEvent.RetentionExpired expired) {
      getStream(expired.stream()).verified = true;
    } else if (event instanceof HistoryEvent.VisibilityLimitSet limit) {
      visibility.setLimit(timeNanos, limit.limitNanos());
    }
  }

  void checkWriterEvent(long timeNanos, AttemptModel attempt, HistoryEvent.WriterEvent event) {
    if (event instanceof HistoryEvent.AppendSent sent) {
      attempt.markAppendSent(sent.nextSequence());
    } else if (event instanceof HistoryEvent.AppendAcknowledged appended) {
      attempt.checkAppendAcknowledged(appended.nextSequence(), violations);
    } else if (event instanceof HistoryEvent.RollbackSent rollback) {
      attempt.markAppendSent(rollback.sequence() + 1L);
      attempt.rollbacks = attempt.rollbacks.withRollback(rollback);
    } else if (event instanceof HistoryEvent.OpenSent) {
      attempt.lastSentWrite = Math.max(attempt.lastSentWrite, AttemptModel.OPEN_WRITE);
    } else if (event instanceof HistoryEvent.OpenAcknowledged) {
      checkOpen(attempt);
    } else if (event instanceof HistoryEvent.PrepareSent) {
      attempt.lastSentWrite = AttemptModel.PREPARE_WRITE;
    } else if (event instanceof HistoryEvent.PrepareAcknowledged) {
      attempt.checkWriteAllowed(
          AttemptModel.PREPARE_WRITE, "a prepare was acknowledged", violations);
    } else if (event instanceof HistoryEvent.AttemptCompleted completed) {
      addCompletion(timeNanos, attempt, completed);
    } else if (event instanceof HistoryEvent.CommitAcknowledged committed) {
      checkCommit(attempt, committed);
    } else if (event instanceof HistoryEvent.AbortAcknowledged) {
      checkAbort(attempt);
    } else if (event instanceof HistoryEvent.RecordStored stored) {
      attempt.checkWriteAllowed(
          AttemptModel.getAppendWrite(stored.sequence() + 1L), "a record was stored", violations);
    } else if (event instanceof HistoryEvent.RequestRefused refused
        && refused.code() == ErrorCode.OUTCOME_CONFLICT
        && attempt.isCompleted()) {
      violations.report(
          Promise.EXACTLY_ONCE,
          attempt.stream,
          "%s of the completed %s got OUTCOME_CONFLICT",
          refused.operation(),
          attempt);
    }
  }

  private void checkOpen(AttemptModel attempt) {
    attempt.checkWriteAllowed(AttemptModel.OPEN_WRITE, "an open was acknowledged", violations);
    attempt.stream.acknowledgeOpen(attempt);
  }

  private void addCompletion(
      long timeNanos, AttemptModel attempt, HistoryEvent.AttemptCompleted event) {
    StreamModel stream = attempt.stream;
    attempt.completionIndex = stream.completedAttemptCount++;
    attempt.completionNanos = timeNanos;
    attempt.recordCount = event.recordCount();
    attempt.outcomeLost = event.outcomeLost();
    attempt.closesStream = event.close();
    stream.completedRecordCount += event.recordCount();
    stream.workflowEnded |= event.close();
    stream.verified = false;
    completedRecordCount += event.recordCount();
  }

  private void checkCommit(AttemptModel attempt, HistoryEvent.CommitAcknowledged event) {
    StreamModel stream = attempt.stream;
    if (!attempt.isCompleted()) {
      Promise promise = attempt.start.replay() ? Promise.REPLAY : Promise.COMMITTED_ONLY;
      violations.report(promise, stream, "%s was committed, but has not completed", attempt);
      return;
    }
    if (event.recordCount() != attempt.recordCount) {
      violations.report(
          Promise.EXACTLY_ONCE,
          stream,
          "%s wrote %d records, but %d were committed",
          attempt,
          attempt.recordCount,
          event.recordCount());
    }
    stream.checkOffset(attempt, event.offset(), violations);
    stream.fenceAttempts(Promise.FENCING, attempt::isSameTask);
    if (attempt.closesStream) {
      stream.acknowledgeClose();
    }
    stream.settleAttempts(settlementListener);
  }

  private void removeSettledAttempt(AttemptModel attempt) {
    attempts.remove(attempt.start.writer());
    if (settledWriters != null) {
      settledWriters.put(attempt.start.writer(), attempt.stream);
    }
  }

  void disableWriterIndex() {
    settledWriters = null;
  }

  private void checkAbort(AttemptModel attempt) {
    if (attempt.isCompleted()) {
      violations.report(
          Promise.EXACTLY_ONCE, attempt.stream, "the completed %s was aborted", attempt);
    }
    attempt.stream.fenceAttempts(Promise.FENCING, attempt::equals);
  }

  void checkReaderEvent(long timeNanos, ReaderChecker reader, HistoryEvent.ReaderEvent event) {
    reader.checkEvent(timeNanos, event);
    if (event instanceof HistoryEvent.ProvisionalReceived provisional) {
      receivedRecordCount += provisional.range().recordCount();
    } else if (event instanceof HistoryEvent.RecordsReceived records) {
      receivedRecordCount += records.range().recordCount();
    } else if (event instanceof HistoryEvent.ReaderStopped) {
      readers.remove(event.reader());
    }
  }

  boolean hasWriter(long writer) {
    return attempts.containsKey(writer)
        || requireNonNull(settledWriters, "the writer index is disabled").containsKey(writer);
  }

  AttemptModel getAttempt(long writer) {
    StreamModel stream = settledWriters == null ? null : settledWriters.get(writer);
    return getAttempt(stream == null ? "" : stream.name, writer);
  }

  AttemptModel getAttempt(String stream, long writer) {
    AttemptModel attempt = attempts.get(writer);
    if (attempt == null && streams.containsKey(stream)) {
      attempt = getStream(stream).findSettledAttempt(writer, Long.MAX_VALUE);
    }
    checkArgument(attempt != null, "writer %s has not started", writer);
    return attempt;
  }

  ReaderChecker getReader(long id) {
    ReaderChecker reader = readers.get(id);
    checkArgument(reader != null, "reader %s has not started, or has stopped", id);
    return reader;
  }

  StreamModel getStream(String name) {
    return streams.computeIfAbsent(name, StreamModel::new);
  }

  int getViolationCount() {
    return violations.counts.size();
  }

  CheckResult getResult() {
    return new CheckResult(
            ImmutableMultiset.copyOf(violations.counts),
            violations.listed,
            streams.size(),
            streams.values().stream().filter(stream -> !stream.verified).count(),
            attemptCount,
            completedRecordCount,
            receivedRecordCount,
            0)
        .merge(visibility.getResult());
  }
}
