package io.epochstream.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.wire.WireProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one attempt: {@code append}, then {@link #prepare}, then completion in the engine, then
 * {@link #commit}. Thread-safe. A writer that is dropped needs no cleanup.
 *
 * <p>Writes are pipelined, so a refusal surfaces in a later call, at the latest in {@code prepare},
 * as an {@link EpochStreamException}. The attempt must then fail. An interrupted call throws {@link
 * java.util.concurrent.CancellationException} and keeps the thread's interrupt flag.
 */
public final class AttemptWriter {
  /** The bound on the records that wait for the event loop or for space in the client's buffer. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  /** Marks the position of a rollback among the queued batches, by identity. */
  private static final RecordBatch ROLLBACK_MARKER = RecordBatch.ofStrings("");

  private final ClientThread thread;
  private volatile AttemptId id;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();

  // Owned by the event loop.
  private final ArrayDeque<AckWaiter> ackWaiters = new ArrayDeque<>(1);
  private @Nullable AsyncAttemptWriter delegate;
  private long acknowledgedSequence;

  /** Whether {@link #abort} has discarded records that were never sent. */
  private boolean hasDiscardedRecords;

  // Guarded by lock.
  private final Object lock = new Object();
  private final List<RecordBatch> queuedBatches = new ArrayList<>();
  private CompletableFuture<Void> queueDrained = CompletableFuture.completedFuture(null);
  private final List<SequenceRanges> queuedRollbacks = new ArrayList<>();
  private long queuedBytes;
  private long nextSequence;
  private boolean sealed;
  private @Nullable EpochStreamException failure;

  private record AckWaiter(long sequence, CompletableFuture<Void> result) {}

  AttemptWriter(ClientThread thread, AsyncClient client, Command.Open open, AttemptSpec spec) {
    this.thread = thread;
    this.id = open.attempt();
    thread.execute(() -> delegate = client.openAttempt(open, spec, new Listener()));
  }

  /**
   * Returns the attempt's identity. Store its writer id with the engine's completion. With a seed
   * policy, the other fields are final only after {@link #flush} or {@link #prepare}.
   */
  public AttemptId getId() {
    return id;
  }

  /**
   * Appends one record in UTF-8. In a JSON stream, {@code record} must be one JSON value.
   *
   * @throws IllegalArgumentException if {@code record} contains an unpaired surrogate
   */
  public void append(String record) {
    append(RecordBatch.ofStrings(record));
  }

  /** Appends a copy of {@code record}. */
  public void append(byte[] record) {
    append(RecordBatch.of(List.of(record)));
  }

  /** Appends {@code records}. Blocks only while the client's buffer is full. */
  public void append(RecordBatch records) {
    long unusedSequence = appendRecords(records);
  }

  /** Returns a savepoint, whose records can be withdrawn until {@link #prepare}. */
  public Savepoint createSavepoint() {
    return new Savepoint(
        new Savepoint.Target() {
          @Override
          public long appendRecords(RecordBatch records) {
            return AttemptWriter.this.appendRecords(records);
          }

          @Override
          public void withdrawRecords(SequenceRanges sequences) {
            rollBack(sequences);
          }
        });
  }

  /** Like {@link AsyncAttemptWriter#rollBack}, for a caller that counts the sequences itself. */
  public void rollBack(SequenceRanges sequences) {
    synchronized (lock) {
      checkWritable("rollback");
      AsyncAttemptWriter.checkRollback(sequences, nextSequence);
      queuedRollbacks.add(sequences);
      long unusedSequence = queueBatch(ROLLBACK_MARKER);
    }
  }

  private long appendRecords(RecordBatch records) {
    while (true) {
      CompletableFuture<Void> drained;
      synchronized (lock) {
        checkWritable("append");
        if (queuedBytes < MAX_QUEUED_BYTES) {
          return queueBatch(records);
        }
        drained = queueDrained;
      }
      thread.awaitResult(drained);
    }
  }

  private void checkWritable(String operation) {
    if (failure != null) {
      throw EpochStreamException.fromRefusal(failure.getRefusal());
    }
    checkState(!sealed, "%s after prepare or abort of %s", operation, id);
  }

  /** Returns the sequence of the first record. */
  private long queueBatch(RecordBatch records) {
    if (queuedBatches.isEmpty()) {
      thread.execute(this::drainQueue);
      queueDrained = new CompletableFuture<>();
    }
    queuedBatches.add(records);
    queuedBytes += BufferBudget.getCostBytes(records);
    nextSequence += records.getRecordCount();
    return nextSequence - records.getRecordCount();
  }

  /**
   * Waits until the {@code open} and all earlier appends are durable. Calling it before expensive
   * work detects early that the attempt is fenced.
   */
  public void flush() {
    awaitQueueDrained(false);
    thread.awaitResult(opened);
    thread.runOperation(
        () -> {
          if (hasDiscardedRecords) {
            throw EpochStreamException.fromRefusal(
                new Response.Refused(ErrorCode.FENCED, id + " was aborted by its writer"));
          }
          CompletableFuture<Void> result = new CompletableFuture<>();
          getDelegate().flush();
          ackWaiters.add(new AckWaiter(getDelegate().getRecordCount(), result));
          completeAckWaiters();
          return result;
        });
  }

  /**
   * Seals the attempt. Report completion to the engine only after this returns.
   *
   * @throws FencedException if a newer attempt has started
   */
  public void prepare() {
    sendPrepare(false);
  }

  /** Like {@link #prepare}, for an attempt whose commit also closes the stream. */
  public void prepareAndClose() {
    sendPrepare(true);
  }

  private void sendPrepare(boolean close) {
    awaitQueueDrained(true);
    thread.runOperation(() -> getDelegate().prepare(close));
  }

  /**
   * Publishes the records. Call it once the engine has recorded the completion. If it is lost or
   * fails, the successor or the resolver delivers the outcome. A call long after they did fails
   * with {@code ALREADY_RESOLVED}, because the offsets are no longer known.
   */
  public Response.Committed commit() {
    return thread.runOperation(() -> getDelegate().commit());
  }

  /**
   * Withdraws the records. Call it only if the attempt cannot complete, never after an unclear
   * reply from the engine.
   */
  public void abort() {
    thread.runOperation(this::startAbort);
  }

  /** Like {@link #abort}, without waiting. */
  public CompletableFuture<Void> abortAsync() {
    CompletableFuture<AttemptWriter> start = new CompletableFuture<>();
    CompletableFuture<Void> result = start.thenComposeAsync(AttemptWriter::startAbort, thread);
    thread.failAtClose(result);
    start.complete(this);
    return result;
  }

  private CompletableFuture<Void> startAbort() {
    synchronized (lock) {
      sealed = true;
      hasDiscardedRecords |= !queuedBatches.isEmpty();
      clearQueue();
    }
    return getDelegate().abort();
  }

  private void awaitQueueDrained(boolean seal) {
    CompletableFuture<Void> drained;
    synchronized (lock) {
      sealed |= seal;
      drained = queueDrained;
    }
    thread.awaitResult(drained);
  }

  private AsyncAttemptWriter getDelegate() {
    return requireNonNull(delegate);
  }

  private void drainQueue() {
    synchronized (lock) {
      while (!queuedBatches.isEmpty()) {
        if (isRollback(queuedBatches.get(0))) {
          queuedBatches.remove(0);
          getDelegate().rollBack(queuedRollbacks.remove(0));
          continue;
        }
        List<RecordBatch> merged = queuedBatches.subList(0, countMergeableBatches());
        if (!getDelegate().tryAppend(RecordBatch.concat(merged))) {
          return;
        }
        merged.clear();
      }
      clearQueue();
    }
  }

  /** A batch that would take the merged size past a node's request limit is sent alone. */
  private int countMergeableBatches() {
    long sizeBytes = queuedBatches.get(0).getSizeBytes();
    int batchCount = 1;
    for (; batchCount < queuedBatches.size(); batchCount++) {
      sizeBytes += queuedBatches.get(batchCount).getSizeBytes();
      if (sizeBytes > WireProtocol.MAX_MERGED_BYTES || isRollback(queuedBatches.get(batchCount))) {
        break;
      }
    }
    return batchCount;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isRollback(RecordBatch batch) {
    return batch == ROLLBACK_MARKER;
  }

  private void clearQueue() {
    queuedRollbacks.clear();
    queuedBatches.clear();
    queuedBytes = 0;
    queueDrained.complete(null);
  }

  private void completeAckWaiters() {
    synchronized (lock) {
      while (!ackWaiters.isEmpty() && failure != null) {
        ackWaiters.remove().result().completeExceptionally(failure);
      }
    }
    while (!ackWaiters.isEmpty() && ackWaiters.element().sequence() <= acknowledgedSequence) {
      ackWaiters.remove().result().complete(null);
    }
  }

  private final class Listener implements AttemptListener {
    @Override
    public void onOpened() {
      id = getDelegate().getId();
      opened.complete(null);
    }

    @Override
    public void onAcknowledged(long nextSequence) {
      acknowledgedSequence = nextSequence;
      completeAckWaiters();
    }

    @Override
    public void onWritable() {
      drainQueue();
    }

    @Override
    public void onFailure(EpochStreamException exception) {
      synchronized (lock) {
        failure = exception;
        clearQueue();
      }
      opened.completeExceptionally(exception);
      completeAckWaiters();
    }
  }
}
