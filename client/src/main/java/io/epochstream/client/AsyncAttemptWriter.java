package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one attempt without blocking. Call every method on the client's event loop.
 *
 * <p>The first refused write fails the attempt permanently: {@link #prepare} can then no longer
 * succeed, so the worker cannot report a completion with missing output. A writer that is dropped
 * needs no cleanup.
 */
public final class AsyncAttemptWriter {
  private static final int IMMEDIATE_IN_DOUBT_RETRIES = 8;
  private static final int MAX_SAME_TASK_PREDECESSORS = 8;
  private static final long MIN_SETTLE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_SETTLE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SETTLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Lets the last query before {@link #SETTLE_TIMEOUT_NANOS} finish. */
  private static final long MIN_QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * This many listings cover a stream's default limits. The bound applies if other attempts keep
   * preparing.
   */
  private static final int MAX_LISTING_COUNT = 70;

  private final AsyncClient client;
  private final boolean ordered;
  private final long openStartNanos;
  private AttemptId id;
  private Command.Open open;
  private final AttemptListener listener;

  /** One callback for all appends, which lets the channel merge them. */
  private final Consumer<Response> appendCallback = this::onAppendResponse;

  private final UnacknowledgedAppends unacknowledgedAppends = new UnacknowledgedAppends();

  /**
   * The commands that wait until the open has found its stream, or null if they need not wait. They
   * run whether it succeeds or not.
   */
  private @Nullable List<Runnable> deferredCommands;

  /** False if every open was refused without an effect. */
  private boolean mayBeOpen = true;

  private long nextSequence;
  private int inDoubtRetryCount;
  private long acknowledgedSequence;
  private boolean opened;
  private boolean predecessorsSettled;
  private Cancellable settleTimer = () -> {};
  private long settleDeadlineNanos;
  private boolean waitingForBuffer;
  private boolean prepared;
  private boolean aborted;
  private @Nullable Preparation preparation;
  private @Nullable EpochStreamException failure;

  private record Preparation(boolean close, long startNanos, CompletableFuture<Void> result) {}

  AsyncAttemptWriter(
      AsyncClient client, Command.Open open, AttemptSpec spec, AttemptListener listener) {
    this.client = client;
    this.id = open.attempt();
    this.open = client.chainStarts.applyDefault(open);
    this.ordered = spec.ordered();
    this.predecessorsSettled = spec.singleProducer() || ordered;
    this.openStartNanos = client.getLoop().nanoTime();
    boolean mayBeRedirected = open.seed() != SeedPolicy.NONE || open.chainStartedAtMs() != 0;
    this.deferredCommands = mayBeRedirected ? new ArrayList<>() : null;
    this.listener = listener;
  }

  /** Returns the attempt's identity. Store its writer id with the engine's completion. */
  public AttemptId getId() {
    return id;
  }

  /** Returns the next sequence: the number of records and rollbacks so far. */
  public long getRecordCount() {
    return nextSequence;
  }

  /** Appends a copy of one record, as {@link #tryAppend(RecordBatch)} does. */
  public boolean tryAppend(byte[] record) {
    return tryAppend(RecordBatch.of(List.of(record)));
  }

  /**
   * Queues {@code records}.
   *
   * @return false if the client's buffer is full; nothing was queued, and {@link
   *     AttemptListener#onWritable} follows
   * @throws EpochStreamException if the attempt has failed
   */
  public boolean tryAppend(RecordBatch records) {
    checkWritable("append");
    if (records.getRecordCount() == 0) {
      return true;
    }
    int costBytes = BufferBudget.getCostBytes(records);
    if (!client.getBudget().tryAcquireBytes(costBytes)) {
      if (!waitingForBuffer) {
        waitingForBuffer = true;
        client.getBudget().addWaiter(this::onBufferAvailable);
        flush();
      }
      return false;
    }
    long sequence = nextSequence;
    if (deferredCommands == null) {
      sendAppend(sequence, records);
    } else {
      deferredCommands.add(() -> sendAppend(sequence, records));
    }
    nextSequence += records.getRecordCount();
    unacknowledgedAppends.addAppend(nextSequence, costBytes);
    return true;
  }

  private void sendAppend(long sequence, RecordBatch records) {
    if (failure == null) {
      client.send(new Command.Append(id, sequence, records), appendCallback);
    }
  }

  /**
   * Queues a rollback of the appended records with these {@code sequences}. It takes the next
   * sequence.
   *
   * @throws EpochStreamException if the attempt has failed
   */
  public void rollBack(SequenceRanges sequences) {
    checkWritable("rollback");
    checkRollback(sequences, nextSequence);
    long sequence = nextSequence++;
    Runnable send =
        () -> {
          if (failure == null) {
            client.send(new Command.Rollback(id, sequence, sequences), appendCallback);
          }
        };
    if (deferredCommands == null) {
      send.run();
    } else {
      deferredCommands.add(send);
    }
  }

  static void checkRollback(SequenceRanges sequences, long nextSequence) {
    checkArgument(
        !sequences.isEmpty() && sequences.getEndSequence() <= nextSequence,
        "sequences is %s, expected at least one, and all below %s",
        sequences,
        nextSequence);
  }

  private void checkWritable(String operation) {
    if (failure != null) {
      throw failure;
    }
    checkState(preparation == null && !aborted, "%s after prepare or abort of %s", operation, id);
  }

  /** Sends the queued appends without further linger. */
  public void flush() {
    client.flush();
  }

  /**
   * Seals the attempt, after delivering the known outcomes of the prepared attempts that may
   * precede it. Report completion to the engine only after the future succeeds.
   *
   * @param close whether the attempt's commit also closes the stream
   */
  public CompletableFuture<Void> prepare(boolean close) {
    checkState(!aborted, "prepare after abort of %s", id);
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (preparation != null) {
      checkState(preparation.close() == close, "%s was prepared with close=%s", id, !close);
      return preparation.result();
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    preparation = new Preparation(close, client.getLoop().nanoTime(), result);
    scheduleSettleTimeout();
    sendPrepareIfReady();
    return result;
  }

  /**
   * Publishes the records. Call it once the engine has recorded the completion. If it is lost or
   * fails, the successor or the resolver delivers the outcome. A call long after they did fails
   * with {@code ALREADY_RESOLVED}, because the offsets are no longer known.
   */
  public CompletableFuture<Response.Committed> commit() {
    checkState(prepared, "commit before prepare of %s has succeeded", id);
    return sendOutcome(new Command.Commit(id), Response.Committed.class);
  }

  /**
   * Withdraws the records. Call it only if the attempt cannot complete, never after an unclear
   * reply from the engine.
   */
  public CompletableFuture<Void> abort() {
    aborted = true;
    boolean hasDeferredWrites = deferredCommands != null && nextSequence > 0;
    if (preparation != null || hasDeferredWrites) {
      failAttempt(new Response.Refused(ErrorCode.FENCED, id + " was aborted by its writer"));
    }
    if (deferredCommands == null) {
      return sendAbort();
    }
    // An open that was refused has left nothing to withdraw or to fence.
    CompletableFuture<Void> answered = new CompletableFuture<>();
    deferredCommands.add(() -> answered.complete(null));
    return answered.thenCompose(done -> mayBeOpen ? sendAbort() : answered);
  }

  private CompletableFuture<Void> sendAbort() {
    return sendOutcome(
            new Command.Abort(id, open.startedAtMs(), open.contentType()), Response.Done.class)
        .thenAccept(done -> {});
  }

  private <T extends Response> CompletableFuture<T> sendOutcome(
      Command outcome, Class<T> responseType) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    client.send(outcome, response::complete);
    return response.thenApply(result -> StreamAdmin.requireSuccess(result, responseType));
  }

  void sendOpen() {
    client.send(open, this::onOpenResponse);
  }

  private void onOpenResponse(Response response) {
    if (response instanceof Response.Refused refusal) {
      onOpenRefused(refusal);
      return;
    }
    if (!ordered) {
      settlePredecessors(((Response.Opened) response).prepared(), 1);
    }
    opened = true;
    scheduleSettleTimeout();
    runDeferredCommands();
    listener.onOpened();
  }

  private void onOpenRefused(Response.Refused refusal) {
    AttemptId next = refusal.next();
    if (next != null) {
      client.chainStarts.removeEntry(id);
    }
    boolean mayRetry =
        deferredCommands != null
            && !aborted
            && client.getLoop().nanoTime() - openStartNanos < ResolverBackoff.TIMEOUT_NANOS;
    if (mayRetry && refusal.code() == ErrorCode.NOT_SEEDED) {
      client
          .getLoop()
          .schedule(
              ResolverBackoff.getDelayNanos(client.getLoop().nanoTime() - openStartNanos),
              this::sendOpen);
    } else if (mayRetry && next != null) {
      id = next;
      open =
          new Command.Open(
              next,
              open.startedAtMs(),
              open.concurrentTasks(),
              open.timeoutMs(),
              open.contentType(),
              open.reference(),
              SeedPolicy.NONE,
              open.chainStartedAtMs());
      sendOpen();
    } else {
      mayBeOpen = refusal.code() != ErrorCode.NOT_SEEDED && next == null;
      try {
        failAttempt(refusal);
      } finally {
        runDeferredCommands();
      }
    }
  }

  private void runDeferredCommands() {
    List<Runnable> commands = deferredCommands;
    if (commands != null) {
      deferredCommands = null;
      commands.forEach(Runnable::run);
      sendPrepareIfReady();
    }
  }

  /** Runs {@code retry} after a backoff, or fails the attempt after the timeout. */
  private void awaitResolver(long waitStartNanos, Response.Refused refusal, Runnable retry) {
    long elapsedNanos = client.getLoop().nanoTime() - waitStartNanos;
    if (elapsedNanos < ResolverBackoff.TIMEOUT_NANOS) {
      client.getLoop().schedule(ResolverBackoff.getDelayNanos(elapsedNanos), retry);
    } else {
      failAttempt(refusal);
    }
  }

  /**
   * Limits the total time for which a prepare waits for the slow queries that decide none of its
   * predecessors.
   */
  private void scheduleSettleTimeout() {
    if (opened && preparation != null && !predecessorsSettled && failure == null) {
      long timeoutNanos = getSettleTimeoutNanos() + MIN_QUERY_TIMEOUT_NANOS;
      var refusal =
          new Response.Refused(
              ErrorCode.UNAVAILABLE,
              "the attempt's predecessors were not settled within "
                  + TimeUnit.NANOSECONDS.toMillis(timeoutNanos)
                  + " ms; check the OutcomeSource and the cluster");
      settleDeadlineNanos = client.getLoop().nanoTime() + timeoutNanos;
      checkSettleDeadline(refusal);
    }
  }

  private void checkSettleDeadline(Response.Refused refusal) {
    long remainingNanos = settleDeadlineNanos - client.getLoop().nanoTime();
    if (remainingNanos > 0) {
      settleTimer = client.getLoop().schedule(remainingNanos, () -> checkSettleDeadline(refusal));
    } else {
      failAttempt(refusal);
    }
  }

  /** Settling sends requests, which may each take the channel's request timeout. */
  private long getSettleTimeoutNanos() {
    // The upper bound keeps the timers' deadlines from overflowing.
    long requestTimeoutNanos =
        Math.min(client.getChannel().getRequestTimeoutNanos(), Long.MAX_VALUE / 4);
    return Math.max(SETTLE_TIMEOUT_NANOS, requestTimeoutNanos);
  }

  /** Settles {@code listed}, and resends the open for more attempts while the list is full. */
  private void settlePredecessors(List<AttemptInfo> listed, int listingCount) {
    List<AttemptInfo> predecessors = selectPredecessors(listed);
    settleAttempts(
        predecessors,
        client.getLoop().nanoTime(),
        allDecided -> {
          boolean mayListMore =
              listed.size() == Response.Opened.MAX_LISTED_ATTEMPTS
                  && !predecessors.isEmpty()
                  && listingCount < MAX_LISTING_COUNT;
          if (mayListMore && !predecessorsSettled && !aborted && failure == null) {
            client.send(
                open, response -> onRepeatedOpenResponse(response, listed, listingCount + 1));
          } else {
            finishSettling();
          }
        });
  }

  private void onRepeatedOpenResponse(
      Response response, List<AttemptInfo> previous, int listingCount) {
    if (response instanceof Response.Opened listing) {
      if (Lists.transform(listing.prepared(), AttemptInfo::id)
          .equals(Lists.transform(previous, AttemptInfo::id))) {
        finishSettling();
      } else {
        settlePredecessors(listing.prepared(), listingCount);
      }
    } else if (!aborted) {
      failAttempt((Response.Refused) response);
    }
  }

  private void finishSettling() {
    if (!predecessorsSettled) {
      predecessorsSettled = true;
      settleTimer.cancel();
      sendPrepareIfReady();
    }
  }

  /**
   * Leaves out the attempts of parallel tasks. They have no order with this one, and their own
   * writers are about to commit them. If every writer asked the engine about each of them, a
   * backlog of prepared attempts would cost quadratic work and keep growing. For the same reason,
   * it includes only the oldest attempts of this task.
   */
  private List<AttemptInfo> selectPredecessors(List<AttemptInfo> prepared) {
    if (prepared.isEmpty()) {
      return prepared;
    }
    Set<Long> lowerTasks = new HashSet<>(open.concurrentTasks());
    List<AttemptInfo> predecessors = new ArrayList<>();
    int sameTaskCount = 0;
    for (AttemptInfo other : prepared) {
      boolean isSameTask =
          other.id().producer().equals(id.producer()) && other.id().epoch().isSameTask(id.epoch());
      if (isSameTask
          ? ++sameTaskCount <= MAX_SAME_TASK_PREDECESSORS
          : !isParallel(other.id(), lowerTasks)) {
        predecessors.add(other);
      }
    }
    return predecessors;
  }

  private boolean isParallel(AttemptId other, Set<Long> lowerTasks) {
    long task = other.epoch().task();
    return other.producer().equals(id.producer())
        && other.epoch().run() == id.epoch().run()
        && (task > id.epoch().task() || lowerTasks.contains(task));
  }

  private void onAppendResponse(Response response) {
    if (response instanceof Response.Refused refusal) {
      failAttempt(refusal);
    } else {
      acknowledgeRecords(Math.min(nextSequence, ((Response.Appended) response).nextSequence()));
    }
  }

  private void acknowledgeRecords(long sequence) {
    if (sequence > acknowledgedSequence) {
      acknowledgedSequence = sequence;
      releaseBuffer(sequence);
      listener.onAcknowledged(sequence);
    }
  }

  private void releaseBuffer(long endSequence) {
    client.getBudget().releaseBytes(unacknowledgedAppends.removeThrough(endSequence));
  }

  private void onBufferAvailable() {
    waitingForBuffer = false;
    if (failure == null && preparation == null && !aborted) {
      listener.onWritable();
    }
  }

  private void sendPrepareIfReady() {
    Preparation pending = preparation;
    if (pending != null && predecessorsSettled && failure == null && deferredCommands == null) {
      client.send(
          new Command.Prepare(id, nextSequence, pending.close(), ordered),
          response -> onPrepareResponse(pending, response));
    }
  }

  private void onPrepareResponse(Preparation pending, Response response) {
    if (failure != null) {
      return;
    }
    if (!(response instanceof Response.Refused refusal)) {
      prepared = true;
      acknowledgeRecords(nextSequence);
      pending.result().complete(null);
      return;
    }
    if (refusal.code() != ErrorCode.IN_DOUBT) {
      failAttempt(refusal);
      return;
    }
    if (ordered) {
      awaitResolver(pending.startNanos(), refusal, this::sendPrepareIfReady);
      return;
    }
    long remainingNanos =
        pending.startNanos() + getSettleTimeoutNanos() - client.getLoop().nanoTime();
    Cancellable timeout =
        client
            .getLoop()
            .schedule(
                Math.max(remainingNanos, MIN_QUERY_TIMEOUT_NANOS), () -> failAttempt(refusal));
    settleAttempts(
        refusal.prepared(),
        pending.startNanos(),
        allDecided -> {
          timeout.cancel();
          if (allDecided && ++inDoubtRetryCount <= IMMEDIATE_IN_DOUBT_RETRIES) {
            sendPrepareIfReady();
          } else {
            // Another client or a resolver may deliver the outcome in the meantime.
            scheduleRetry(pending.startNanos(), refusal, this::sendPrepareIfReady);
          }
        });
  }

  /**
   * Retries a failed query to the engine: to skip it could reorder a child's and its parent's
   * output.
   */
  private void settleAttempts(
      List<AttemptInfo> attempts, long startNanos, Consumer<Boolean> continuation) {
    var unused =
        client
            .getOutcomeDelivery()
            .settleAttempts(attempts, progressNanos -> settleDeadlineNanos += progressNanos)
            .whenComplete(
                (allDecided, error) -> {
                  if (error == null) {
                    continuation.accept(allDecided);
                  } else if (OutcomeDelivery.unwrapFailure(error)
                      instanceof EpochStreamException cause) {
                    failAttempt(cause.getRefusal());
                  } else {
                    String detail =
                        "the OutcomeSource failed: " + OutcomeDelivery.unwrapFailure(error);
                    scheduleRetry(
                        startNanos,
                        new Response.Refused(ErrorCode.UNAVAILABLE, detail),
                        () -> settleAttempts(attempts, startNanos, continuation));
                  }
                });
  }

  /**
   * Runs {@code retry} after a backoff, or fails the attempt with {@code refusal} after the
   * timeout.
   */
  private void scheduleRetry(long startNanos, Response.Refused refusal, Runnable retry) {
    long elapsedNanos = client.getLoop().nanoTime() - startNanos;
    if (elapsedNanos > SETTLE_TIMEOUT_NANOS || client.isClosed()) {
      failAttempt(refusal);
    } else if (failure == null) {
      client
          .getLoop()
          .schedule(
              Longs.constrainToRange(
                  elapsedNanos, MIN_SETTLE_BACKOFF_NANOS, MAX_SETTLE_BACKOFF_NANOS),
              retry);
    }
  }

  private void failAttempt(Response.Refused refusal) {
    // An acknowledged prepare covers every earlier write, so a refused resend of one is irrelevant.
    if (failure != null || prepared) {
      return;
    }
    EpochStreamException exception = EpochStreamException.fromRefusal(refusal);
    failure = exception;
    settleTimer.cancel();
    releaseBuffer(nextSequence);
    try {
      listener.onFailure(exception);
    } finally {
      if (preparation != null) {
        preparation.result().completeExceptionally(exception);
      }
    }
  }
}
