package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamClosedException;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.StartTimes;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.failure.ApplicationFailure;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the scope of a run into requests to the cluster. Thread-safe. */
final class WorkflowStreams implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkflowStreams.class);
  private static final long MIN_TIMEOUT_CHECK_INTERVAL_MS = 1000;
  private static final long FIRST_HISTORY_DELAY_MS = 50;
  private static final long MAX_HISTORY_DELAY_MS = 15_000;
  private static final String EXPIRED_REASON = "expired";

  static final String CLOSED_FAILURE_TYPE = "EpochStreamClosed";

  /** Identifies the task on whose behalf a request is sent. */
  record Task(String namespace, String workflowId, ByteString token, RunScope scope) {}

  private final EpochStreamClient client;
  private final Supplier<WorkflowServiceStubs> workerService;
  private final UnaryOperator<String> streamNamer;
  private final boolean separateChildStreams;
  private final TemporalLookups lookups = new TemporalLookups();
  private final AtomicBoolean hasPrefetched = new AtomicBoolean();
  private final Set<String> writingActivityTypes = ConcurrentHashMap.newKeySet();
  private final WaitLimiter waitLimiter = new WaitLimiter();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder()
              .setNameFormat("epochstream-temporal-%d")
              .setDaemon(true)
              .build());

  WorkflowStreams(
      EpochStreamClient client,
      Supplier<WorkflowServiceStubs> workerService,
      UnaryOperator<String> streamNamer,
      boolean separateChildStreams) {
    this.client = client;
    this.workerService = workerService;
    this.streamNamer = streamNamer;
    this.separateChildStreams = separateChildStreams;
  }

  boolean separatesChildStreams() {
    return separateChildStreams;
  }

  void markWritten(String activityType) {
    writingActivityTypes.add(activityType);
  }

  /** Returns whether an attempt of {@code activityType} has written on this worker. */
  boolean hasWritten(String activityType) {
    return writingActivityTypes.contains(activityType);
  }

  /** Starts the worker's one lookup, so that an outage of Temporal cannot fail its first write. */
  void prefetchNamespaceId(ActivityInfo activity) {
    if (!hasPrefetched.getAndSet(true)) {
      ByteString token = ByteString.copyFrom(activity.getTaskToken());
      // A write repeats a failed lookup.
      var unused =
          executor.submit(
              () -> lookups.getNamespaceId(workerService.get(), activity.getNamespace(), token));
    }
  }

  String getStreamName(
      WorkflowServiceStubs service, String namespace, WorkflowExecution execution) {
    RunScope scope =
        RunScope.computeForRun(
            TemporalLookups.readRunStart(service, namespace, execution), separateChildStreams);
    Task task = new Task(namespace, execution.getWorkflowId(), ByteString.EMPTY, scope);
    return getResult(
        client
            .getAdmin()
            .locateStream(
                scope.getStream(streamNamer),
                scope.getSeedPolicy(streamNamer),
                formatReference(service, task)));
  }

  /** Returns the parameters of an attempt of the run's own producer. */
  AttemptSpec.Builder createAttemptSpec(
      Task task, TaskPosition position, long attemptNumber, long startedAtMs) {
    RunScope scope = task.scope();
    return AttemptSpec.builder(
            scope.getStream(streamNamer),
            new Epoch(scope.run(), position.task(), attemptNumber),
            StartTimes.clampStartTime(startedAtMs))
        .producer(scope.producer())
        .concurrentTasks(position.listConcurrentTasks())
        .seed(scope.getSeedPolicy(streamNamer))
        .chainStartedAtMs(StartTimes.clampStartTime(scope.startedAtMs()))
        .ordered(true)
        .reference(formatReference(workerService.get(), task));
  }

  AttemptWriter openAttempt(AttemptSpec.Builder attempt) {
    return client.openAttempt(attempt.build());
  }

  /**
   * Asks a resolver to check the attempt of {@code writer} from {@code timeout} on, until {@code
   * returned} completes. Its scans find only idle attempts, and only Temporal knows of an
   * extension.
   */
  void watchTimeout(AttemptWriter writer, Duration timeout, CompletableFuture<Void> returned) {
    scheduleTimeoutCheck(writer, timeout.toMillis(), /* overdueMs= */ 0, returned);
  }

  private void scheduleTimeoutCheck(
      AttemptWriter writer, long delayMs, long overdueMs, CompletableFuture<Void> returned) {
    var unused =
        returned
            .copy()
            .orTimeout(delayMs, TimeUnit.MILLISECONDS)
            .exceptionally(
                timeout -> {
                  if (!executor.isShutdown()) {
                    AttemptId id = writer.getId();
                    PreparedAttempt.logFailure(
                        client.getAdmin().requestResolution(id, /* reported= */ false), id);
                    long nextDelayMs = Math.max(MIN_TIMEOUT_CHECK_INTERVAL_MS, overdueMs / 4);
                    scheduleTimeoutCheck(writer, nextDelayMs, overdueMs + nextDelayMs, returned);
                  }
                  return null;
                });
  }

  /** Seals an activity's attempt. */
  PreparedAttempt prepareAttempt(AttemptWriter writer) {
    writer.prepare();
    return new PreparedAttempt(client.getAdmin(), writer.getId());
  }

  /**
   * Commits {@code attempt} once the history of {@code activity} has its stamp. Temporal buffers
   * that event while a workflow task runs. Does not wait, and leaves all else to the resolver.
   */
  void commitIfRecorded(ActivityInfo activity, PreparedAttempt attempt) {
    Runnable check =
        () -> {
          try {
            for (long delayMs = FIRST_HISTORY_DELAY_MS;
                delayMs < MAX_HISTORY_DELAY_MS;
                delayMs *= 2) {
              if (TemporalLookups.hasRecentEvent(
                  workerService.get(), activity, attempt::isCompletedBy)) {
                attempt.commit();
                return;
              }
              if (delayMs == FIRST_HISTORY_DELAY_MS) {
                attempt.resolveAcceptedCall();
              }
              Thread.sleep(delayMs);
            }
          } catch (InterruptedException | RuntimeException e) {
            LOG.debug("The history of workflow {} was not read", activity.getWorkflowId(), e);
            attempt.resolveAcceptedCall();
          }
        };
    try {
      executor.execute(check);
    } catch (RejectedExecutionException e) {
      attempt.resolveAcceptedCall();
    }
  }

  /**
   * Writes and seals a workflow task's attempt. It fails early during an outage.
   *
   * @throws ApplicationFailure if every retry of the task would be refused too
   */
  PreparedAttempt prepareWorkflowTask(AttemptSpec.Builder attempt, List<byte[]> records) {
    AttemptWriter writer = openAttempt(attempt);
    try {
      return waitLimiter.awaitResult(
          executor.submit(
              () -> {
                records.forEach(writer::append);
                return prepareAttempt(writer);
              }));
    } catch (RuntimeException e) {
      abortAttempt(writer);
      if (e instanceof StreamClosedException && isPermanentlyClosed(writer.getId().stream())) {
        throw ApplicationFailure.newNonRetryableFailureWithCause(
            "the workflow cannot write, because its stream is closed", CLOSED_FAILURE_TYPE, e);
      }
      throw e;
    }
  }

  /** Does not wait: the next attempt or the resolver repeats a lost abort. */
  void abortAttempt(AttemptWriter writer) {
    PreparedAttempt.logFailure(writer.abortAsync(), writer.getId());
  }

  /**
   * Returns whether {@code stream} stays closed. An expiry closes a stream and then deletes it, and
   * the writers of one with a {@code next} may continue there. The reason of a close is unknown
   * while a prepared attempt is undecided.
   */
  boolean isPermanentlyClosed(String stream) {
    StreamInfo info = client.getAdmin().describeStream(stream).exceptionally(error -> null).join();
    return info != null
        && (info.next() == null
            ? info.hasEnded() && !EXPIRED_REASON.equals(info.endReason())
            : isPermanentlyClosed(info.next()));
  }

  /**
   * Ends the stream after the last task of {@code run}. Does not wait: the resolver repeats a lost
   * close, and decides every case that needs a history.
   */
  void closeStream(Task task, WorkflowRun run, String reason) {
    if (!run.scope().isOwner()) {
      return;
    }
    StreamAdmin admin = client.getAdmin();
    CompletableFuture.completedFuture(streamNamer)
        .thenApply(run.scope()::getStream)
        .thenCompose(
            stream ->
                tryClose(stream, run, reason)
                    .thenComposeAsync(
                        isClosed ->
                            isClosed
                                ? CompletableFuture.<Void>completedFuture(null)
                                : admin.requestResolution(
                                    stream, formatReference(workerService.get(), task)),
                        executor))
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                LOG.debug("The stream of workflow {} was not closed", task.workflowId(), error);
              }
            });
  }

  /** Completes with false if the resolver must find the stream or the end of the execution. */
  private CompletableFuture<Boolean> tryClose(String stream, WorkflowRun run, String reason) {
    if (run.mayHaveSuccessor(reason)) {
      return CompletableFuture.completedFuture(false);
    }
    return client
        .getAdmin()
        .closeStream(stream, StreamAdmin.ANY_INCARNATION, reason)
        .handle(
            (StreamInfo info, Throwable error) -> {
              if (error != null
                  && !(Throwables.getRootCause(error) instanceof StreamNotFoundException)) {
                throw new CompletionException(error);
              }
              return info != null ? info.next() == null : !run.scope().seeded();
            });
  }

  private String formatReference(WorkflowServiceStubs service, Task task) {
    return new WorkflowReference(
            lookups.getNamespaceId(service, task.namespace(), task.token()),
            task.namespace(),
            separateChildStreams,
            task.scope().runId(),
            task.workflowId())
        .toText();
  }

  private static <T> T getResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
