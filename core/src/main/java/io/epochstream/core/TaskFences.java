package io.epochstream.core;

import io.epochstream.protocol.Epoch;
import java.util.List;
import java.util.TreeMap;

/**
 * Decides which epochs of one producer may still open.
 *
 * <p>It holds the highest task opened and one entry per writable task. A task at or below the
 * highest that has no entry is finished, so removing an entry strengthens the fence, and the size
 * follows only the number of concurrent tasks.
 */
final class TaskFences {
  record TaskId(long run, long task) implements Comparable<TaskId> {
    /** Sorts below every real task. */
    static final TaskId NONE = new TaskId(0, -1);

    static TaskId of(Epoch epoch) {
      return new TaskId(epoch.run(), epoch.task());
    }

    @Override
    public int compareTo(TaskId other) {
      return run != other.run ? Long.compare(run, other.run) : Long.compare(task, other.task);
    }
  }

  TaskId highestTask = TaskId.NONE;

  /** The lowest attempt number that may still open, for each writable task. */
  final TreeMap<TaskId, Long> minAttempts = new TreeMap<>();

  TaskFences copy() {
    TaskFences copy = new TaskFences();
    copy.highestTask = highestTask;
    copy.minAttempts.putAll(minAttempts);
    return copy;
  }

  boolean isAboveFence(Epoch epoch) {
    TaskId task = TaskId.of(epoch);
    Long minAttempt = minAttempts.get(task);
    return minAttempt == null ? task.compareTo(highestTask) > 0 : epoch.attempt() >= minAttempt;
  }

  /** Returns whether the task of {@code epoch} is known, and neither committed nor superseded. */
  boolean isTaskWritable(Epoch epoch) {
    return minAttempts.containsKey(TaskId.of(epoch));
  }

  int getWritableTaskCount() {
    return minAttempts.size();
  }

  /**
   * Returns the fences after {@code epoch} has opened, which supersedes each lower task that is not
   * in {@code concurrentTasks}.
   */
  TaskFences computeAfterOpen(Epoch epoch, List<Long> concurrentTasks) {
    TaskId task = TaskId.of(epoch);
    TaskFences next = new TaskFences();
    next.highestTask = task.compareTo(highestTask) > 0 ? task : highestTask;
    next.minAttempts.putAll(minAttempts.tailMap(task));
    for (long number : concurrentTasks) {
      TaskId concurrent = new TaskId(epoch.run(), number);
      Long minAttempt = minAttempts.get(concurrent);
      if (minAttempt != null) {
        next.minAttempts.put(concurrent, minAttempt);
      } else if (concurrent.compareTo(highestTask) > 0) {
        // It has not opened yet, and without an entry it would count as finished.
        next.minAttempts.put(concurrent, 0L);
      }
    }
    next.raiseFence(epoch);
    return next;
  }

  /** Fences {@code epoch}, which must be above the fence, and the lower attempts of its task. */
  void raiseFence(Epoch epoch) {
    minAttempts.put(TaskId.of(epoch), epoch.attempt() + 1);
  }

  /** Fences all attempts of the task of {@code epoch}, which must have opened. */
  void finishTask(Epoch epoch) {
    minAttempts.remove(TaskId.of(epoch));
  }

  /** Says which fence applies to {@code epoch}, for an error message. */
  String describeFence(Epoch epoch) {
    Long minAttempt = minAttempts.get(TaskId.of(epoch));
    return minAttempt != null
        ? "its task is fenced through attempt " + (minAttempt - 1)
        : "its task is committed or superseded; the highest task is ["
            + highestTask.run()
            + ", "
            + highestTask.task()
            + "]";
  }
}
