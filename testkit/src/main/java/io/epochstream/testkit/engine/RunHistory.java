package io.epochstream.testkit.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.Epoch;
import io.epochstream.testkit.history.Payloads;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
 *
 * <p>Millions of histories stay in memory, so an event is one word of an array. Two more words
 * precede a completion: the index of the record source with the record count, and the writer.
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

  /** A completed step, as a replay reconstructs it. */
  record CompletedStep(
      Epoch epoch,
      List<Long> concurrentTasks,
      long writer,
      int recordCount,
      RecordSource records) {}

  private static final EventType[] EVENT_TYPES = EventType.values();
  private static final int TYPE_BITS = 4;
  private static final int COMPLETION_WORDS = 3;

  private final int runNumber;
  private final @Nullable RunHistory previousRun;
  private long[] words = new long[3 + COMPLETION_WORDS];
  private int wordCount;
  private int eventCount;
  private List<RecordSource> recordSources = List.of();
  private List<Long> pendingTasks = List.of();

  RunHistory(@Nullable RunHistory previousRun) {
    this.previousRun = previousRun;
    runNumber = previousRun == null ? 1 : previousRun.runNumber + 1;
    addEvent(EventType.RUN_STARTED, 0, 0);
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
    long task = eventCount + 1L;
    addEvent(EventType.TASK_SCHEDULED, task, 0);
    return task;
  }

  void cancelTask(long task) {
    addEvent(EventType.TASK_CANCELLED, task, 0);
  }

  void addAttemptEvent(EventType type, Epoch epoch) {
    addEvent(type, epoch.task(), epoch.attempt());
  }

  void completeAttempt(Epoch epoch, long writer, int recordCount, RecordSource records) {
    checkState(getOutcome(epoch, "") == Outcome.RUNNING, "attempt %s is not running", epoch);

    if (!recordSources.contains(records)) {
      recordSources = appendElement(recordSources, records);
    }

    addWord((long) recordSources.indexOf(records) << Integer.SIZE | recordCount);
    addWord(writer);
    addAttemptEvent(EventType.ATTEMPT_COMPLETED, epoch);
  }

  void endRun(EventType type) {
    addEvent(type, 0, 0);
    words = Arrays.copyOf(words, wordCount);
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

  @SuppressWarnings("EnumOrdinal") // The encoding never leaves this object.
  private void addEvent(EventType type, long task, long attempt) {
    long event = task << Integer.SIZE | attempt << TYPE_BITS | type.ordinal();
    addWord(event);
    eventCount++;
    pendingTasks = applyEvent(pendingTasks, event);
  }

  private void addWord(long word) {
    if (wordCount == words.length) {
      words = Arrays.copyOf(words, wordCount + Math.max(10, wordCount / 2));
    }
    words[wordCount++] = word;
  }

  private int getPreviousEventIndex(int index) {
    return index - (getType(words[index]) == EventType.ATTEMPT_COMPLETED ? COMPLETION_WORDS : 1);
  }

  private static EventType getType(long event) {
    return EVENT_TYPES[(int) event & ((1 << TYPE_BITS) - 1)];
  }

  private static long getTask(long event) {
    return event >>> Integer.SIZE;
  }

  private static int getAttempt(long event) {
    return (int) event >>> TYPE_BITS;
  }

  private static List<Long> applyEvent(List<Long> pendingTasks, long event) {
    return switch (getType(event)) {
      case TASK_SCHEDULED -> appendElement(pendingTasks, getTask(event));
      case TASK_CANCELLED, ATTEMPT_COMPLETED -> {
        List<Long> remainingTasks = new ArrayList<>(pendingTasks);
        remainingTasks.remove(Long.valueOf(getTask(event)));
        yield List.copyOf(remainingTasks);
      }
      default -> pendingTasks;
    };
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return list.isEmpty()
        ? List.of(element)
        : ImmutableList.<T>builder().addAll(list).add(element).build();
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
    return run == null ? Outcome.UNKNOWN : run.findOutcome(epoch, writer);
  }

  private Outcome findOutcome(Epoch epoch, String writer) {
    boolean terminated = false;
    for (int index = wordCount - 1; index >= 0; index = getPreviousEventIndex(index)) {
      long event = words[index];
      EventType type = getType(event);
      terminated |= type == EventType.RUN_TERMINATED;
      if (type == EventType.TASK_SCHEDULED && getTask(event) <= epoch.task()) {
        break;
      }
      if (getAttempt(event) > 0
          && getTask(event) == epoch.task()
          && getAttempt(event) == epoch.attempt()) {
        if (type == EventType.ATTEMPT_STARTED && !terminated) {
          return Outcome.RUNNING;
        }
        boolean stamped =
            type == EventType.ATTEMPT_COMPLETED
                && Payloads.formatWriter(words[index - 1]).equals(writer);
        return stamped ? Outcome.COMPLETED : Outcome.FAILED;
      }
    }
    return Outcome.UNKNOWN;
  }

  /**
   * Rebuilds the run's state from its events alone, as a new worker does, and returns its latest
   * {@code maxStepCount} completed steps.
   */
  List<CompletedStep> replayEvents(int maxStepCount) {
    ArrayDeque<CompletedStep> steps = new ArrayDeque<>();
    Map<Long, List<Long>> concurrentTasks = new HashMap<>();
    List<Long> replayedTasks = List.of();
    IntArrayList eventIndexes = new IntArrayList(eventCount);
    for (int index = wordCount - 1; index >= 0; index = getPreviousEventIndex(index)) {
      eventIndexes.push(index);
    }
    while (!eventIndexes.isEmpty()) {
      int index = eventIndexes.popInt();
      long event = words[index];
      if (getType(event) == EventType.TASK_SCHEDULED) {
        concurrentTasks.put(getTask(event), replayedTasks);
      } else if (getType(event) == EventType.ATTEMPT_COMPLETED) {
        steps.add(
            new CompletedStep(
                new Epoch(runNumber, getTask(event), getAttempt(event)),
                requireNonNull(concurrentTasks.remove(getTask(event))),
                words[index - 1],
                (int) words[index - 2],
                recordSources.get((int) (words[index - 2] >>> Integer.SIZE))));
        if (steps.size() > maxStepCount) {
          steps.remove();
        }
      }
      replayedTasks = applyEvent(replayedTasks, event);
    }
    return List.copyOf(steps);
  }
}
