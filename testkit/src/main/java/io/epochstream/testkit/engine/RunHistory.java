package io.epochstream.testkit.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.Epoch;
import io.epochstream.testkit.history.Payloads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The event history of one workflow run, which is the only authority on outcomes.
 *
 * <p>Numbering follows Temporal. Event ids restart at 1 in each run, and a task's number is the id
 * of the event that scheduled it, so task numbers rise but are not dense. Attempts count from 1
 * within a task. A completion carries the writer id as its stamp.
 */
final class RunHistory {
  enum EventType {
    RUN_STARTED,
    TASK_SCHEDULED,
    TASK_CANCELLED,
    ATTEMPT_STARTED,
    ATTEMPT_FAILED,
    ATTEMPT_TIMED_OUT,
    ATTEMPT_COMPLETED,
    RUN_CONTINUED_AS_NEW,
    RUN_COMPLETED,
    RUN_TERMINATED
  }

  /** One event. The components that do not apply to its type are 0 or null. */
  private record Event(
      EventType type,
      int task,
      int attempt,
      long writer,
      int recordCount,
      @Nullable RecordSource records) {
    Event(EventType type, long task, long attempt) {
      this(type, (int) task, (int) attempt, 0, 0, null);
    }
  }

  /** A completed step, as a replay reconstructs it. */
  record CompletedStep(
      Epoch epoch,
      List<Long> concurrentTasks,
      long writer,
      int recordCount,
      RecordSource records) {}

  private static final Event FIRST_EVENT = new Event(EventType.RUN_STARTED, 0, 0);

  private final int runNumber;
  private final @Nullable RunHistory previousRun;
  private final List<Event> events = new ArrayList<>(4);
  private List<Long> pendingTasks = ImmutableList.of();

  RunHistory(@Nullable RunHistory previousRun) {
    this.previousRun = previousRun;
    runNumber = previousRun == null ? 1 : previousRun.runNumber + 1;
    events.add(FIRST_EVENT);
  }

  int getRunNumber() {
    return runNumber;
  }

  /** Returns the scheduled tasks that are neither completed nor cancelled, as an immutable list. */
  List<Long> getPendingTasks() {
    return pendingTasks;
  }

  /** Schedules a task and returns its number. */
  long scheduleTask() {
    long task = events.size() + 1L;
    addEvent(new Event(EventType.TASK_SCHEDULED, task, 0));
    return task;
  }

  void cancelTask(long task) {
    addEvent(new Event(EventType.TASK_CANCELLED, task, 0));
  }

  void addAttemptEvent(EventType type, Epoch epoch) {
    addEvent(new Event(type, epoch.task(), epoch.attempt()));
  }

  void completeAttempt(Epoch epoch, long writer, int recordCount, RecordSource records) {
    checkState(getOutcome(epoch, "") == Outcome.RUNNING, "attempt %s is not running", epoch);
    addEvent(
        new Event(
            EventType.ATTEMPT_COMPLETED,
            (int) epoch.task(),
            (int) epoch.attempt(),
            writer,
            recordCount,
            records));
  }

  void endRun(EventType type) {
    addEvent(new Event(type, 0, 0));
  }

  /** Ends this run and returns its successor. */
  RunHistory continueAsNew() {
    checkState(
        pendingTasks.isEmpty(),
        "run %s continues as new with pending tasks %s",
        runNumber,
        pendingTasks);
    endRun(EventType.RUN_CONTINUED_AS_NEW);
    return new RunHistory(this);
  }

  private void addEvent(Event event) {
    events.add(event);
    pendingTasks = applyEvent(pendingTasks, event);
  }

  private static List<Long> applyEvent(List<Long> pendingTasks, Event event) {
    return switch (event.type()) {
      case TASK_SCHEDULED ->
          ImmutableList.<Long>builder().addAll(pendingTasks).add((long) event.task()).build();
      case TASK_CANCELLED, ATTEMPT_COMPLETED ->
          pendingTasks.stream()
              .filter(task -> task != event.task())
              .collect(ImmutableList.toImmutableList());
      default -> pendingTasks;
    };
  }

  /**
   * Reads an execution's outcome from the history of its own run, which is this one or an earlier
   * one.
   */
  Outcome getOutcome(Epoch epoch, String writer) {
    RunHistory run = this;
    while (run != null && run.runNumber != epoch.run()) {
      run = run.previousRun;
    }
    if (run == null || epoch.task() > run.events.size()) {
      return Outcome.UNKNOWN;
    }
    Outcome outcome = Outcome.UNKNOWN;
    for (Event event : run.events.subList((int) epoch.task(), run.events.size())) {
      if (event.type() == EventType.RUN_TERMINATED && outcome == Outcome.RUNNING) {
        return Outcome.FAILED;
      }
      if (event.task() != epoch.task() || event.attempt() != epoch.attempt()) {
        continue;
      }
      if (event.type() == EventType.ATTEMPT_STARTED) {
        outcome = Outcome.RUNNING;
      } else if (outcome == Outcome.RUNNING) {
        boolean stamped =
            event.type() == EventType.ATTEMPT_COMPLETED
                && Payloads.formatWriter(event.writer()).equals(writer);
        return stamped ? Outcome.COMPLETED : Outcome.FAILED;
      }
    }
    return outcome;
  }

  /**
   * Rebuilds the run's state from its events alone, as a new worker does, and returns its completed
   * steps.
   */
  List<CompletedStep> replayEvents() {
    List<CompletedStep> steps = new ArrayList<>();
    Map<Integer, List<Long>> concurrentTasks = new HashMap<>();
    List<Long> replayedTasks = ImmutableList.of();
    for (Event event : events) {
      if (event.type() == EventType.TASK_SCHEDULED) {
        concurrentTasks.put(event.task(), replayedTasks);
      } else if (event.type() == EventType.ATTEMPT_COMPLETED) {
        steps.add(
            new CompletedStep(
                new Epoch(runNumber, event.task(), event.attempt()),
                requireNonNull(concurrentTasks.remove(event.task())),
                event.writer(),
                event.recordCount(),
                requireNonNull(event.records())));
      }
      replayedTasks = applyEvent(replayedTasks, event);
    }
    return steps;
  }
}
