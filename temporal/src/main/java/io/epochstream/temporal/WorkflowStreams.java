package io.epochstream.temporal;

import static io.epochstream.temporal.CompletionStamp.OWNER_SEPARATOR;
import static io.epochstream.temporal.CompletionStamp.SELF_OWNER;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.FencedException;
import io.epochstream.client.Outcome;
import io.epochstream.client.UnavailableException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.StreamInfo;
import io.grpc.StatusRuntimeException;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.Payload;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps Temporal runs to streams and producers, and sends their requests to the cluster.
 * Thread-safe.
 */
final class WorkflowStreams implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(WorkflowStreams.class);
  private static final int BACKGROUND_THREAD_COUNT = 4;
  private static final int MAX_QUEUED_TASKS = 10_000;
  private static final int MAX_CLAIM_RETRIES = 20;
  private static final Duration CLAIM_RETRY_INTERVAL = Duration.ofMillis(500);
  private static final long ABORT_RETRY_INTERVAL_MS = 1000;
  private static final long TEMPORAL_RETRY_INTERVAL_MS = 1000;

  /** The cluster cannot extend a timeout, so {@link ActivityTimer} applies that of an activity. */
  private static final Duration ACTIVITY_ATTEMPT_TIMEOUT = Duration.ofDays(3650);

  private final EpochStreamClient client;
  private final HistoryReader history;
  private final TemporalOutcomeSource outcomes;
  private final StreamLocator locator;

  /** Fails early during an outage. See {@link WaitLimiter}. */
  private final StreamLocator workflowTaskLocator;

  private final PendingActivityReader pendingActivities;
  private final UnaryOperator<String> streamNamer;
  private final boolean separateChildStreams;

  /** The resolver repeats the work that this executor discards. */
  private final ExecutorService backgroundExecutor =
      new ThreadPoolExecutor(
          BACKGROUND_THREAD_COUNT,
          BACKGROUND_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_TASKS),
          new ThreadFactoryBuilder()
              .setNameFormat("epochstream-temporal-%d")
              .setDaemon(true)
              .build(),
          new ThreadPoolExecutor.DiscardPolicy());

  /**
   * Applies activity timeouts, which no resolver repeats, so it neither queues nor discards. An
   * attempt uses at most two threads, and only once it has reached its timeout.
   */
  private final ExecutorService timeoutExecutor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder()
              .setNameFormat("epochstream-temporal-timeout-%d")
              .setDaemon(true)
              .build());

  WorkflowStreams(
      EpochStreamClient client,
      HistoryReader history,
      TemporalOutcomeSource outcomes,
      UnaryOperator<String> streamNamer,
      boolean separateChildStreams) {
    this.client = client;
    this.history = history;
    this.outcomes = outcomes;
    this.locator = new StreamLocator(client, history, streamNamer);
    this.workflowTaskLocator = new StreamLocator(client, history, streamNamer, new WaitLimiter());
    this.pendingActivities = new PendingActivityReader(history);
    this.streamNamer = streamNamer;
    this.separateChildStreams = separateChildStreams;
  }

  /** Returns the name of the stream that {@code execution} writes to, and creates that stream. */
  String getStreamName(RunReference execution) {
    var description = history.describeRun(execution).getWorkflowExecutionInfo();
    RunReference run = execution.withRunId(description.getExecution().getRunId());
    RunReference owner =
        description.hasCloseTime() ? getOwnerOfClosedRun(run) : getOwner(locator, run);
    String name = locateStreamWithRetries(owner);
    locator.checkStreamNotReplacedByReset(owner);
    // The workflow may have ended before its stream existed.
    closeIfChainEnded(owner);
    return name;
  }

  /** Retries, because a name stays fenced for the clock skew margin after its deletion. */
  private String locateStreamWithRetries(RunReference owner) {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return locator.locateStreamForReader(
            owner, System.currentTimeMillis(), /* skipsExpiredRuns= */ false);
      } catch (FencedException e) {
        if (retryCount == MAX_CLAIM_RETRIES || history.findCurrentRun(owner).isEmpty()) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(CLAIM_RETRY_INTERVAL);
      }
    }
  }

  /**
   * Only Temporal can tell which stream {@code run} writes to, so this retries transient failures
   * of Temporal until the start-to-close timeout of {@code activity} has passed, the thread is
   * interrupted or {@link #close} is called.
   */
  AttemptWriter openActivityAttempt(
      RunReference run, ActivityInfo activity, Map<String, Payload> header, long attemptNumber) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return openActivityAttemptOnce(run, activity, header, attemptNumber);
      } catch (StatusRuntimeException e) {
        if (!history.isTransientFailure(e)
            || stopwatch.elapsed().compareTo(activity.getStartToCloseTimeout()) >= 0
            || timeoutExecutor.isShutdown()) {
          throw e;
        }
        try {
          Thread.sleep(TEMPORAL_RETRY_INTERVAL_MS);
        } catch (InterruptedException interruption) {
          Thread.currentThread().interrupt();
          e.addSuppressed(interruption);
          throw e;
        }
      }
    }
  }

  /**
   * An activity that a worker without the plugin scheduled has no position in {@code header}. It
   * writes as a producer of its own, which the other tasks of its run do not fence.
   */
  private AttemptWriter openActivityAttemptOnce(
      RunReference run, ActivityInfo activity, Map<String, Payload> header, long attemptNumber) {
    TaskPosition position = TaskPosition.fromHeader(header).orElse(null);
    String producer = null;
    if (position == null) {
      long eventId = history.getScheduledEventId(run, activity.getActivityId());
      position = new TaskPosition(eventId, ImmutableRangeSet.of());
      producer = OutcomeReader.ACTIVITY_PRODUCER_PREFIX + run.runId() + "/" + eventId;
    }
    return openAttempt(
        locator,
        run,
        producer,
        position,
        attemptNumber,
        activity.getStartedTimestamp(),
        ACTIVITY_ATTEMPT_TIMEOUT);
  }

  /**
   * Runs {@code onTimeout} after the start-to-close timeout of {@code activity} and its extensions,
   * unless {@code returned} completes first.
   */
  void scheduleActivityTimeout(
      RunReference run,
      ActivityInfo activity,
      CompletableFuture<Void> returned,
      Runnable onTimeout) {
    new ActivityTimer(
            () -> history.readActivityTimeout(run, activity.getActivityId(), activity.getAttempt()),
            timeoutExecutor,
            returned,
            onTimeout)
        .scheduleCheck(Duration.ZERO, activity.getStartToCloseTimeout());
  }

  AttemptWriter openWorkflowTaskAttempt(
      RunReference run, TaskPosition position, long attemptNumber, long startedAtMs) {
    return openAttempt(
        workflowTaskLocator, run, null, position, attemptNumber, startedAtMs, Duration.ZERO);
  }

  /** A null {@code producer} selects the producer of the chain of {@code run}. */
  private AttemptWriter openAttempt(
      StreamLocator locator,
      RunReference run,
      @Nullable String producer,
      TaskPosition position,
      long attemptNumber,
      long startedAtMs,
      Duration timeout) {
    HistoryReader.RunInfo info = history.getRunInfo(run);
    RunReference owner = getOwner(locator, run);
    String chainProducer =
        owner.equals(run) ? AttemptId.DEFAULT_PRODUCER : "child/" + info.firstRunId();
    AttemptSpec.Builder attempt =
        AttemptSpec.builder(
                locator.locateStream(owner, startedAtMs),
                new Epoch(info.runNumber(), position.task(), attemptNumber),
                startedAtMs)
            .producer(producer != null ? producer : chainProducer)
            .concurrentTasks(
                pendingActivities.removeClosedActivities(run, position).listConcurrentTasks())
            .timeout(timeout)
            .reference(history.getReference(run).toText());
    if (info.root() != null) {
      attempt.writer(
          UUID.randomUUID() + OWNER_SEPARATOR + (owner.equals(run) ? SELF_OWNER : owner.runId()));
    }
    return client.openAttempt(attempt.build());
  }

  /** Prefers the owner in a stamp, because no later delete, end or reset changes it. */
  private RunReference getOwnerOfClosedRun(RunReference run) {
    RunReference root = separateChildStreams ? null : history.getRunInfo(run).root();
    if (root == null) {
      return run;
    }
    HistoryReader.StampedWriter stamp =
        HistoryReader.findRetained(() -> history.findLastWriter(run))
            .flatMap(found -> found)
            .orElse(null);
    if (stamp == null) {
      RunReference owner = getOwner(locator, run);
      return owner.equals(root)
          ? HistoryReader.findRetained(() -> history.findOwnerInRelatedRuns(root, run))
              .flatMap(found -> found)
              .orElse(root)
          : owner;
    }
    RunReference owner =
        CompletionStamp.findOwnerId(stamp.writer()).map(root::withRunId).orElse(null);
    if (owner == null) {
      return history.findRunInfo(root).isEmpty() || usesOwnStream(locator, run) ? run : root;
    }
    // A reset run continues a stream that its base run claimed after the reset point.
    if (stamp.precedesReset()
        && findChildStream(locator, run)
            .filter(stream -> !locator.isStreamOfLaterReset(stream, run))
            .isPresent()
        && usesOwnStream(locator, run)) {
      return run;
    }
    return owner.runId().equals(SELF_OWNER) || history.findRunInfo(owner).isEmpty() ? run : owner;
  }

  /**
   * Returns the run whose stream {@code run} writes to. A child that outlives its root owns one.
   */
  private RunReference getOwner(StreamLocator locator, RunReference run) {
    RunReference root = separateChildStreams ? null : history.getRunInfo(run).root();
    // This process may have cached the root's history before another one found it deleted.
    if (root == null || history.findRunInfo(root).isEmpty() || usesOwnStream(locator, run)) {
      return run;
    }
    Optional<StreamInfo> rootStream = locator.findStream(root);
    boolean hasStreamEnded = hasRootEnded(locator, root, rootStream);
    // If a reset precedes the close, the stream stays open until that run continues or closes it.
    RunReference lastSharingRun =
        rootStream
            .filter(stream -> !hasStreamEnded)
            .flatMap(stream -> StoredReference.fromText(stream.reference()))
            .map(StoredReference::run)
            .orElse(root);
    // Temporal delivers the result of an inherited child to the reset run.
    Optional<RunReference> inheritingRun =
        HistoryReader.findRetained(() -> history.findInheritingRun(root, run, lastSharingRun))
            .flatMap(found -> found);
    if (!(hasStreamEnded || inheritingRun.isPresent()) || !isRunOrSuccessorRunning(locator, run)) {
      return root;
    }
    return inheritingRun
        .filter(resetRun -> !hasRootEnded(locator, resetRun, locator.findStream(resetRun)))
        .orElse(hasStreamEnded ? run : root);
  }

  private boolean hasRootEnded(
      StreamLocator locator, RunReference root, Optional<StreamInfo> rootStream) {
    // An absent stream of an ended root may have been deleted, and a child must not recreate it.
    return rootStream
        .map(stream -> stream.closed() || locator.isStreamOfLaterReset(stream, root))
        .or(() -> HistoryReader.findRetained(() -> locator.hasReachedEnd(root)))
        .orElseGet(
            () -> outcomes.getEndReason("", history.getReference(root).toText()).isPresent());
  }

  /** A reset after the end of {@code run} and its successors does not count as a successor. */
  private boolean isRunOrSuccessorRunning(StreamLocator locator, RunReference run) {
    return history.isRunning(run)
        || !HistoryReader.findRetained(() -> locator.hasReachedEnd(run)).orElse(true);
  }

  /** Returns empty if {@code streamNamer} rejects the id of {@code child}, as in every process. */
  private Optional<StreamInfo> findChildStream(StreamLocator locator, RunReference child) {
    String name;
    try {
      name = streamNamer.apply(child.workflowId());
    } catch (RuntimeException e) {
      return Optional.empty();
    }
    return name == null ? Optional.empty() : locator.findStream(child);
  }

  /** Ignores the empty stream of an ended child, which a resolver creates for any reader. */
  private boolean usesOwnStream(StreamLocator locator, RunReference child) {
    StreamInfo stream = findChildStream(locator, child).orElse(null);
    if (stream == null) {
      return false;
    }
    if (stream.nextOffset() > 0 || history.findCurrentRun(child).isPresent()) {
      return true;
    }
    // The close withdraws the open attempts of a claim, and keeps prepared ones.
    closeStreamOfEndedChain(child);
    return locator
        .findStream(child)
        .filter(closed -> closed.nextOffset() > 0 || closed.undecidedAttemptCount() > 0)
        .isPresent();
  }

  /** Returns whether an event after {@code eventId} answers a request to cancel the child. */
  boolean isCancellationAcknowledgedAfter(RunReference run, String childWorkflowId, long eventId) {
    return Streams.stream(history.readEventsInReverse(run))
        .takeWhile(event -> event.getEventId() > eventId)
        .map(
            event ->
                event.hasRequestCancelExternalWorkflowExecutionFailedEventAttributes()
                    ? event
                        .getRequestCancelExternalWorkflowExecutionFailedEventAttributes()
                        .getWorkflowExecution()
                    : event
                        .getExternalWorkflowExecutionCancelRequestedEventAttributes()
                        .getWorkflowExecution())
        .anyMatch(child -> child.getWorkflowId().equals(childWorkflowId));
  }

  /** Does not wait: the successor or the resolver repeats a lost commit. */
  void commitAttempt(AttemptId attempt) {
    logFailure(client.getAdmin().commitAttempt(attempt), attempt);
  }

  /** Does not wait: the successor or the resolver repeats a lost abort. */
  void abortAttempt(AttemptId attempt) {
    logFailure(client.getAdmin().abortAttempt(attempt, 0), attempt);
  }

  /**
   * Does not wait. Repeats the abort during an outage until {@link #close}, because the resolver
   * decides no attempt of a pending activity.
   */
  void abortWithRetries(AttemptId attempt) {
    logFailure(
        client
            .getAdmin()
            .abortAttempt(attempt, 0)
            .whenComplete(
                (result, error) -> {
                  if (error != null
                      && Throwables.getCausalChain(error).stream()
                          .anyMatch(UnavailableException.class::isInstance)) {
                    CompletableFuture.delayedExecutor(
                            ABORT_RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS, timeoutExecutor)
                        .execute(() -> abortWithRetries(attempt));
                  }
                }),
        attempt);
  }

  /** Delivers the outcome in the background, after the last completion call of {@code attempt}. */
  void settleActivity(RunReference run, AttemptId attempt) {
    runInBackground(
        run,
        () ->
            deliverOutcome(attempt, new OutcomeReader(history).findReportedOutcome(run, attempt)));
  }

  /** Delivers the outcome in the background, after Temporal accepted the task's completion. */
  void settleWorkflowTask(RunReference run, AttemptId attempt) {
    runInBackground(
        run,
        () ->
            deliverOutcome(attempt, new OutcomeReader(history).findAcceptedOutcome(run, attempt)));
  }

  private void deliverOutcome(AttemptId attempt, Outcome outcome) {
    switch (outcome) {
      case COMPLETED -> commitAttempt(attempt);
      case FAILED -> abortAttempt(attempt);
      case RUNNING, UNKNOWN, LOST -> {}
    }
  }

  /** Runs {@code action} in the background, unless Temporal may still accept {@code attempt}. */
  void runIfTaskClosed(RunReference run, AttemptId attempt, Runnable action) {
    runInBackground(
        run,
        () -> {
          if (!new OutcomeReader(history).isTaskOpen(run, attempt)) {
            action.run();
          }
        });
  }

  private void runInBackground(RunReference run, Runnable task) {
    backgroundExecutor.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            LOG.debug("A background request for {} failed", run, e);
          }
        });
  }

  private static void logFailure(CompletableFuture<?> delivery, AttemptId attempt) {
    delivery.whenComplete(
        (result, error) -> {
          if (error == null) {
            return;
          }
          if (Throwables.getRootCause(error) instanceof EpochStreamException refusal
              && refusal.getCode() == ErrorCode.OUTCOME_CONFLICT) {
            LOG.error("The outcome of {} in Temporal contradicts the stream", attempt, error);
          } else {
            LOG.debug("The outcome of {} was not delivered", attempt, error);
          }
        });
  }

  /** Closes the stream in the background, if {@code run} owns it and has no successor run. */
  void closeIfChainEnded(RunReference run) {
    runInBackground(run, () -> closeStreamOfEndedChain(run));
  }

  private void closeStreamOfEndedChain(RunReference run) {
    StreamInfo stream = locator.findStream(run).orElse(null);
    if (stream == null || stream.closed()) {
      return;
    }
    locator
        .prepareClose(stream.name(), stream.reference())
        .ifPresent(
            reason ->
                client.getAdmin().closeStream(stream.name(), stream.incarnation(), reason).join());
  }

  @Override
  public void close() {
    backgroundExecutor.shutdownNow();
    timeoutExecutor.shutdownNow();
  }
}
