package io.epochstream.core;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.PlainProducer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One producer's row: its fences, undecided attempts and recent outcomes. Only the state machine
 * modifies it.
 */
public final class ProducerState {
  private static final Attempt[] NO_ATTEMPTS = {};

  // Heap sizes without strings, including the objects that a replica adds for each.
  private static final int PRODUCER_BYTES = 350;
  private static final int ATTEMPT_BYTES = 700;

  private final String name;
  private final boolean isOwner;
  // The fields of the TaskFences, so that an idle producer keeps no object for them.
  private long highestRun;
  private long highestTask;
  long[] fenceEntries = TaskFences.NONE.entries;

  /** The undecided attempts, in the order of their epochs. */
  Attempt[] attempts = NO_ATTEMPTS;

  byte[] outcomeHistory = OutcomeHistory.EMPTY;

  /** The highest accepted position, if the name is used for idempotent plain appends. */
  @Nullable PlainProducer plainPosition;

  /** The value of {@link StreamState#getPositionScope} with which that position was accepted. */
  long positionScope;

  /** Rises with each change, and is 0 only for a producer without a row. Not stored. */
  long version;

  /** Whether the stream's active producer count includes this producer. Not stored. */
  boolean isCountedActive;

  /** The size with which the {@link ProducerTable} counts this producer. Not stored. */
  long countedBytes;

  /** The estimated heap size of {@link #attempts}. */
  private long attemptBytes;

  ProducerState(String name) {
    isOwner = name.equals(AttemptId.DEFAULT_PRODUCER);
    // All owners share one String, which therefore stays in the CPU's cache.
    this.name = isOwner ? AttemptId.DEFAULT_PRODUCER : name;
    setFences(TaskFences.NONE);
  }

  ProducerState copy() {
    ProducerState copy = new ProducerState(name);
    copy.setFences(getFences());
    if (isActive()) {
      copy.attempts = new Attempt[attempts.length];
      Arrays.setAll(copy.attempts, index -> attempts[index].copy());
    }
    copy.outcomeHistory = outcomeHistory.clone();
    copy.plainPosition = plainPosition;
    copy.positionScope = positionScope;
    copy.version = version;
    copy.isCountedActive = isCountedActive;
    copy.countedBytes = countedBytes;
    copy.attemptBytes = attemptBytes;
    return copy;
  }

  /** Returns the heap size of this producer, with its fences and undecided attempts. */
  public long estimateBytes() {
    // A plain position holds a second copy of the name.
    long nameBytes = isOwner ? 0 : (plainPosition == null ? 2L : 4L) * name.length();
    return PRODUCER_BYTES + nameBytes + (long) Long.BYTES * fenceEntries.length + attemptBytes;
  }

  private static long estimateBytes(Attempt attempt) {
    return ATTEMPT_BYTES
        + 2L * attempt.characterCount
        + (attempt.rollbacks == null ? 0 : attempt.rollbacks.withdrawn().estimateBytes());
  }

  void setRollbacks(Attempt attempt, Attempt.Rollbacks rollbacks) {
    attemptBytes -= estimateBytes(attempt);
    attempt.rollbacks = rollbacks;
    attemptBytes += estimateBytes(attempt);
  }

  /** Sets the attempts of a decoded row, which are in the order of their epochs. */
  void setAttempts(Attempt[] decodedAttempts) {
    attempts = decodedAttempts;
    attemptBytes = 0;
    for (Attempt attempt : attempts) {
      attemptBytes += estimateBytes(attempt);
    }
  }

  public String getName() {
    return name;
  }

  /**
   * Returns whether the producer has an undecided attempt. Such a row is loaded with its stream.
   */
  public boolean isActive() {
    return attempts.length > 0;
  }

  /**
   * Returns whether this is the default producer. It is always in memory with its stream. While it
   * is idle, it is part of the stream's row and needs no row of its own.
   */
  public boolean isOwner() {
    return isOwner;
  }

  /** Returns the undecided attempts, in the order in which they opened. */
  public List<Attempt> getAttempts() {
    return attempts.length <= 1 ? List.of(attempts) : selectAttempts(attempt -> true);
  }

  TaskFences getFences() {
    return new TaskFences(highestRun, highestTask, fenceEntries);
  }

  void setFences(TaskFences fences) {
    highestRun = fences.highestRun;
    highestTask = fences.highestTask;
    fenceEntries = fences.entries;
  }

  @Nullable Attempt findAttempt(Epoch epoch) {
    int index = indexOfAttempt(epoch);
    return index < 0 ? null : attempts[index];
  }

  void addAttempt(Attempt attempt) {
    int index = ~indexOfAttempt(attempt.getEpoch());
    attempts = Arrays.copyOf(attempts, attempts.length + 1);
    System.arraycopy(attempts, index, attempts, index + 1, attempts.length - 1 - index);
    attempts[index] = attempt;
    attemptBytes += estimateBytes(attempt);
  }

  void removeAttempt(Epoch epoch) {
    int index = indexOfAttempt(epoch);
    attempts[index].isDecided = true;
    attemptBytes -= estimateBytes(attempts[index]);
    Attempt[] remaining =
        attempts.length == 1 ? NO_ATTEMPTS : Arrays.copyOf(attempts, attempts.length - 1);
    System.arraycopy(attempts, index + 1, remaining, index, remaining.length - index);
    attempts = remaining;
  }

  /** Returns the index of the attempt, or the complement of its insertion point. */
  private int indexOfAttempt(Epoch epoch) {
    int low = 0;
    int high = attempts.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = attempts[middle].getEpoch().compareTo(epoch);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /**
   * Returns a copy of the attempts of the task of {@code epoch}, in the order in which they opened.
   */
  List<Attempt> listTaskAttempts(Epoch epoch) {
    int index = indexOfAttempt(new Epoch(epoch.run(), epoch.task(), 0));
    int start = index < 0 ? ~index : index;
    int end = start;
    while (end < attempts.length && attempts[end].getEpoch().isSameTask(epoch)) {
      end++;
    }
    return start == end
        ? Collections.emptyList()
        : Arrays.asList(Arrays.copyOfRange(attempts, start, end));
  }

  /** Returns the recent outcomes, oldest first. */
  ImmutableList<AttemptDecision> listOutcomes() {
    return OutcomeHistory.decodeOutcomes(outcomeHistory, name);
  }

  boolean hasRow() {
    return version > 0;
  }

  /**
   * Returns a read-only copy of the matching attempts in the order in which they opened, so that
   * the caller can withdraw them.
   */
  List<Attempt> selectAttempts(Predicate<Attempt> filter) {
    List<Attempt> selected = Collections.emptyList();
    for (Attempt attempt : attempts) {
      if (filter.test(attempt)) {
        if (selected.isEmpty()) {
          selected = new ArrayList<>();
        }
        selected.add(attempt);
      }
    }
    selected.sort(ProducerTable.OPEN_ORDER);
    return selected;
  }
}
