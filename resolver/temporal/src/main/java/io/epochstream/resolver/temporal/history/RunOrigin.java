package io.epochstream.resolver.temporal.history;

import io.epochstream.resolver.temporal.format.RunScope;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.enums.v1.ContinueAsNewInitiator;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a run's first event says. A reset run has a copy of its base run's.
 *
 * @param firstRunId the first run of the execution, which resets, retries and cron runs keep
 * @param taskId the first event's task id
 * @param mayRepeat whether the run has a retry policy or a cron schedule
 */
public record RunOrigin(
    Run run,
    Kind kind,
    RunScope.RunStart start,
    String firstRunId,
    @Nullable Run parent,
    long parentInitiatedEventId,
    @Nullable Run root,
    long taskId,
    boolean mayRepeat) {
  /** How a run came to be. */
  public enum Kind {
    FIRST,
    /** By continue-as-new or by a cron schedule. */
    SUCCESSOR,
    RETRY,
    RESET
  }

  static RunOrigin fromFirstEvent(Run run, HistoryEvent event) {
    var started = event.getWorkflowExecutionStartedEventAttributes();
    var whole = RunScope.RunStart.fromEvent(run.workflowId(), run.runId(), event);
    Payload scope = whole.header().get(RunScope.HEADER_NAME);
    // An origin is cached, so it keeps none of the application's headers.
    var start =
        new RunScope.RunStart(
            run.workflowId(),
            run.runId(),
            whole.originalRunId(),
            whole.continuedFromRunId(),
            whole.hasParent(),
            whole.startedAtMs(),
            whole.firstRunId(),
            whole.attempt(),
            scope == null ? Map.of() : Map.of(RunScope.HEADER_NAME, scope));
    Kind kind;
    if (start.isReset()) {
      kind = Kind.RESET;
    } else if (start.continuedFromRunId().isEmpty()) {
      kind = Kind.FIRST;
    } else {
      kind =
          started.getAttempt() > 1
                  || started.getInitiator()
                      == ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_RETRY
              ? Kind.RETRY
              : Kind.SUCCESSOR;
    }
    return new RunOrigin(
        run,
        kind,
        start,
        started.getFirstExecutionRunId().isEmpty() ? run.runId() : started.getFirstExecutionRunId(),
        start.hasParent() ? Run.fromExecution(started.getParentWorkflowExecution()) : null,
        started.getParentInitiatedEventId(),
        start.hasParent() && started.hasRootWorkflowExecution()
            ? Run.fromExecution(started.getRootWorkflowExecution())
            : null,
        event.getTaskId(),
        started.hasRetryPolicy() || !started.getCronSchedule().isEmpty());
  }

  /** The workers' option {@code separateChildStreams} changes only {@link RunScope#seeded}. */
  public RunScope computeScope() {
    return RunScope.computeForRun(start, /* separateChildStreams= */ false);
  }

  public boolean hasScopeHeader() {
    return !start.header().isEmpty();
  }

  /** Returns whether the run replaces output of an earlier run. */
  public boolean isFork() {
    return kind == Kind.RESET || kind == Kind.RETRY;
  }

  /** Returns the run that continued as this one, or was retried by it. Its id may be empty. */
  public Run getPredecessor() {
    return run.withRunId(start.continuedFromRunId());
  }
}
