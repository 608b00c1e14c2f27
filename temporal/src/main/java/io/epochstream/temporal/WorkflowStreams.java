package io.epochstream.temporal;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps Temporal runs to streams and producers, and sends their requests to the cluster.
 * Thread-safe.
 */
final class WorkflowStreams implements AutoCloseable {
  /** Lower than the epoch of any real attempt, so it fences nothing. */
  static final Epoch OWNER_REGISTRATION_EPOCH = new Epoch(0, 0, 1);

  private static final Logger LOG = LoggerFactory.getLogger(WorkflowStreams.class);
  private static final int BACKGROUND_THREAD_COUNT = 4;
  private static final int MAX_QUEUED_TASKS = 10_000;

  private final EpochStreamClient client;
  private final HistoryReader history;
  private final TemporalOutcomeSource outcomes;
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

  WorkflowStreams(
      EpochStreamClient client,
      HistoryReader history,
      TemporalOutcomeSource outcomes,
      UnaryOperator<String> streamNamer,
      boolean separateChildStreams) {
    this.client = client;
    this.history = history;
    this.outcomes = outcomes;
    this.streamNamer = streamNamer;
    this.separateChildStreams = separateChildStreams;
  }

  AttemptWriter openAttempt(
      RunReference run,
      TaskPosition position,
      long attemptNumber,
      long startedAtMs,
      Duration timeout) {
    HistoryReader.RunInfo info = history.getRunInfo(run);
    RunReference owner = getOwner(run);
    String stream = streamNamer.apply(owner.workflowId());
    AttemptSpec.Builder spec =
        AttemptSpec.builder(
                stream, new Epoch(info.runNumber(), position.task(), attemptNumber), startedAtMs)
            .concurrentTasks(position.listConcurrentTasks())
            .timeout(timeout)
            .reference(run.toText());
    if (!owner.equals(run)) {
      registerOwner(stream, owner, startedAtMs);
      spec.producer("child/" + info.firstRunId());
    }
    return client.openAttempt(spec.build());
  }

  private RunReference getOwner(RunReference run) {
    RunReference root = separateChildStreams ? null : history.getRunInfo(run).root();
    return root == null ? run : root;
  }

  /**
   * Stores the root's reference with an empty attempt, so that the stream can be closed even if
   * only children write. Once the stream has a reference, the attempt is refused and not logged.
   */
  private void registerOwner(String stream, RunReference owner, long startedAtMs) {
    abortAttempt(
        client
            .openAttempt(
                AttemptSpec.builder(stream, OWNER_REGISTRATION_EPOCH, startedAtMs)
                    .reference(owner.toText())
                    .build())
            .getId());
  }

  /** Does not wait: the successor or the resolver repeats a lost commit. */
  void commitAttempt(AttemptId attempt) {
    logFailure(client.getAdmin().commitAttempt(attempt), attempt);
  }

  /** Does not wait: the successor or the resolver repeats a lost abort. */
  void abortAttempt(AttemptId attempt) {
    logFailure(client.getAdmin().abortAttempt(attempt, 0), attempt);
  }

  /** Delivers the outcome in the background, if the history of {@code run} already shows it. */
  void settleFromHistory(RunReference run, AttemptId attempt) {
    backgroundExecutor.execute(
        () -> {
          try {
            switch (outcomes.findOutcome(run, attempt)) {
              case COMPLETED -> commitAttempt(attempt);
              case FAILED -> abortAttempt(attempt);
              case RUNNING, UNKNOWN -> {}
            }
          } catch (RuntimeException e) {
            LOG.debug("The outcome of {} was not read", attempt, e);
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
    backgroundExecutor.execute(
        () -> {
          try {
            // For a child that shares its root's stream, or a workflow without output, this fails
            // with STREAM_NOT_FOUND before any call to Temporal.
            var stream =
                client.getAdmin().describeStream(streamNamer.apply(run.workflowId())).join();
            outcomes
                .getEndReason(stream.name(), stream.reference())
                .ifPresent(
                    reason ->
                        client
                            .getAdmin()
                            .closeStream(stream.name(), stream.incarnation(), reason)
                            .join());
          } catch (RuntimeException e) {
            LOG.debug("No stream was closed for {}", run, e);
          }
        });
  }

  @Override
  public void close() {
    backgroundExecutor.shutdownNow();
  }
}
