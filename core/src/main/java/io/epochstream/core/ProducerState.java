package io.epochstream.core;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.PlainProducer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One producer's row: its fences, undecided attempts and recent outcomes. Only the state machine
 * modifies it.
 */
public final class ProducerState {
  private final String name;
  TaskFences fences;

  /** The undecided attempts, in the order in which they opened. */
  final Map<Epoch, Attempt> attempts = new LinkedHashMap<>(2);

  ImmutableList<Outcome> outcomes = ImmutableList.of();

  /** The highest accepted position, if the name is used for idempotent plain appends. */
  @Nullable PlainProducer plainPosition;

  /** Rises with each change, and is 0 only for a producer without a row. Not stored. */
  long version;

  /** Whether the stream's active producer count includes this producer. Not stored. */
  boolean isCountedActive;

  ProducerState(String name) {
    this(name, new TaskFences());
  }

  private ProducerState(String name, TaskFences fences) {
    this.name = name;
    this.fences = fences;
  }

  ProducerState copy() {
    ProducerState copy = new ProducerState(name, fences.copy());
    attempts.forEach((epoch, attempt) -> copy.attempts.put(epoch, attempt.copy()));
    copy.outcomes = outcomes;
    copy.plainPosition = plainPosition;
    copy.version = version;
    copy.isCountedActive = isCountedActive;
    return copy;
  }

  public String getName() {
    return name;
  }

  /**
   * Returns whether the producer has an undecided attempt. Such a row is loaded with its stream.
   */
  public boolean isActive() {
    return !attempts.isEmpty();
  }

  /** Returns a view of the undecided attempts, in the order in which they opened. */
  public Collection<Attempt> getAttempts() {
    return Collections.unmodifiableCollection(attempts.values());
  }

  boolean hasRow() {
    return version > 0;
  }

  /** Returns the matching attempts in a new list, so that the caller can withdraw them. */
  List<Attempt> selectAttempts(Predicate<Attempt> filter) {
    List<Attempt> selected = new ArrayList<>();
    for (Attempt attempt : attempts.values()) {
      if (filter.test(attempt)) {
        selected.add(attempt);
      }
    }
    return selected;
  }
}
