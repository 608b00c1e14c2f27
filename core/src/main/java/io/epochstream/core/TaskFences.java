package io.epochstream.core;

import static io.epochstream.protocol.Fields.readLength;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableSortedSet;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Decides which epochs of one producer may still open. Immutable.
 *
 * <p>It holds the highest task opened and one entry per writable task. A task at or below the
 * highest that has no entry is finished, so removing an entry strengthens the fence, and the size
 * follows only the number of concurrent tasks.
 */
final class TaskFences {
  private static final int RUN = 0;
  private static final int TASK = 1;
  private static final int MIN_ATTEMPT = 2;
  private static final int ENTRY_LONGS = 3;
  private static final long[] NO_ENTRIES = {};

  /** Its highest task sorts below every real task. */
  static final TaskFences NONE = new TaskFences(0, -1, NO_ENTRIES);

  final long highestRun;
  final long highestTask;

  /** Each writable task, in ascending order, with the lowest attempt number that may still open. */
  final long[] entries;

  TaskFences(long highestRun, long highestTask, long[] entries) {
    this.highestRun = highestRun;
    this.highestTask = highestTask;
    this.entries = entries.length == 0 ? NO_ENTRIES : entries;
  }

  boolean isAboveFence(Epoch epoch) {
    int index = findEntry(epoch.run(), epoch.task());
    return index < 0
        ? isAboveHighest(epoch.run(), epoch.task())
        : epoch.attempt() >= entries[index + MIN_ATTEMPT];
  }

  /** Returns whether the task of {@code epoch} is known, and neither committed nor superseded. */
  boolean isTaskWritable(Epoch epoch) {
    return findEntry(epoch.run(), epoch.task()) >= 0;
  }

  /** Returns whether each task that is writable in {@code previous} is still writable. */
  boolean keepsTasksOf(TaskFences previous) {
    int matchedIndex = 0;
    for (int index = 0; index < entries.length; index += ENTRY_LONGS) {
      if (previous.hasEntryAt(matchedIndex, entries[index + RUN], entries[index + TASK])) {
        matchedIndex += ENTRY_LONGS;
      }
    }
    return matchedIndex == previous.entries.length;
  }

  int getWritableTaskCount() {
    return entries.length / ENTRY_LONGS;
  }

  /**
   * Returns the fences after {@code epoch} has opened, which supersedes each lower task that is not
   * in {@code concurrentTasks}.
   */
  TaskFences computeAfterOpen(Epoch epoch, List<Long> concurrentTasks) {
    long run = epoch.run();
    int ownIndex = findEntry(run, epoch.task());
    int higherIndex = ownIndex < 0 ? ~ownIndex : ownIndex + ENTRY_LONGS;
    var next = new LongArrayList((concurrentTasks.size() + 1) * ENTRY_LONGS);
    int expectedIndex = 0;
    for (long task :
        concurrentTasks.isEmpty()
            ? Collections.<Long>emptySet()
            : ImmutableSortedSet.copyOf(concurrentTasks)) {
      int index = hasEntryAt(expectedIndex, run, task) ? expectedIndex : findEntry(run, task);
      if (index >= 0) {
        expectedIndex = index + ENTRY_LONGS;
        addEntry(next, run, task, entries[index + MIN_ATTEMPT]);
      } else if (isAboveHighest(run, task)) {
        // It has not opened yet, and without an entry it would count as finished.
        addEntry(next, run, task, 0);
      }
    }
    addEntry(next, run, epoch.task(), epoch.attempt() + 1);
    next.addElements(next.size(), entries, higherIndex, entries.length - higherIndex);
    long[] nextEntries =
        next.size() == next.elements().length ? next.elements() : next.toLongArray();
    return isAboveHighest(run, epoch.task())
        ? new TaskFences(run, epoch.task(), nextEntries)
        : new TaskFences(highestRun, highestTask, nextEntries);
  }

  /**
   * Also fences {@code epoch}, which must be above the fence, and the lower attempts of its task.
   */
  TaskFences withRaisedFence(Epoch epoch) {
    return replaceEntry(epoch, new long[] {epoch.run(), epoch.task(), epoch.attempt() + 1});
  }

  /** Also fences all attempts of the task of {@code epoch}, which must have opened. */
  TaskFences withFinishedTask(Epoch epoch) {
    return replaceEntry(epoch, NO_ENTRIES);
  }

  /** Says which fence applies to {@code epoch}, for an error message. */
  String describeFence(Epoch epoch) {
    int index = findEntry(epoch.run(), epoch.task());
    return index >= 0
        ? "its task is fenced through attempt " + (entries[index + MIN_ATTEMPT] - 1)
        : "its task is committed or superseded; the highest task is ["
            + highestRun
            + ", "
            + highestTask
            + "]";
  }

  /**
   * The highest task has a fixed width, and other tasks are differences from it, so the encoding
   * does not grow as runs chain.
   */
  void writeTo(ByteBuf output) {
    output.writeLong(highestRun).writeLong(highestTask);
    writeVarLong(output, getWritableTaskCount());
    for (int index = 0; index < entries.length; index += ENTRY_LONGS) {
      Fields.writeZigZag(output, entries[index + RUN] - highestRun);
      Fields.writeZigZag(output, entries[index + TASK] - highestTask);
      writeVarLong(output, entries[index + MIN_ATTEMPT]);
    }
  }

  static TaskFences readFrom(ByteBuf input) {
    long highestRun = input.readLong();
    long highestTask = input.readLong();
    long[] entries = new long[readLength(input) * ENTRY_LONGS];
    for (int index = 0; index < entries.length; index += ENTRY_LONGS) {
      entries[index + RUN] = highestRun + Fields.readZigZag(input);
      entries[index + TASK] = highestTask + Fields.readZigZag(input);
      entries[index + MIN_ATTEMPT] = readVarLong(input);
    }
    return new TaskFences(highestRun, highestTask, entries);
  }

  private boolean hasEntryAt(int index, long run, long task) {
    return index < entries.length && entries[index + TASK] == task && entries[index + RUN] == run;
  }

  private boolean isAboveHighest(long run, long task) {
    return run != highestRun ? run > highestRun : task > highestTask;
  }

  /** Returns the array index of the task's entry, or the complement of its insertion point. */
  private int findEntry(long run, long task) {
    int low = 0;
    int high = getWritableTaskCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int index = middle * ENTRY_LONGS;
      long difference =
          entries[index + RUN] != run ? entries[index + RUN] - run : entries[index + TASK] - task;
      if (difference == 0) {
        return index;
      } else if (difference < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~(low * ENTRY_LONGS);
  }

  private TaskFences replaceEntry(Epoch epoch, long[] replacement) {
    int index = findEntry(epoch.run(), epoch.task());
    int start = index < 0 ? ~index : index;
    int end = index < 0 ? start : start + ENTRY_LONGS;
    long[] next = Arrays.copyOf(entries, entries.length - (end - start) + replacement.length);
    System.arraycopy(replacement, 0, next, start, replacement.length);
    System.arraycopy(entries, end, next, start + replacement.length, entries.length - end);
    return new TaskFences(highestRun, highestTask, next);
  }

  private static void addEntry(LongArrayList list, long run, long task, long minAttempt) {
    list.add(run);
    list.add(task);
    list.add(minAttempt);
  }
}
