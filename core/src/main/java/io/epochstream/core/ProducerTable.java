package io.epochstream.core;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The producers of one stream that are in memory: all active ones, and idle ones until eviction.
 *
 * <p>A speculative table overlays the applied one and copies a producer on first access. That is
 * sound because the applied table changes only by commands that already ran on the overlay: a
 * producer that the overlay has not copied has no change in flight.
 */
final class ProducerTable {
  private static final Comparator<Attempt> OPEN_ORDER =
      Comparator.comparingLong(Attempt::getNumber);

  private final @Nullable ProducerTable applied;
  private final Map<String, ProducerState> producers = new HashMap<>(2);

  /** The prepared attempts of {@link #producers} by attempt number, which open replies list. */
  private final TreeMap<Long, Attempt> preparedAttempts = new TreeMap<>();

  /** The incarnation that the producers belong to, or 0 if the stream is absent or has ended. */
  private long incarnation;

  private long rowCount;
  private long unloadedRowCount;
  private int activeCount;

  ProducerTable() {
    applied = null;
  }

  /** Creates an overlay on {@code applied}. */
  ProducerTable(ProducerTable applied) {
    this.applied = applied;
    incarnation = applied.incarnation;
    rowCount = applied.rowCount;
    activeCount = applied.activeCount;
  }

  /**
   * Drops all producers from memory, and declares how many rows {@code incarnation} has on disk.
   */
  void reset(long incarnation, long rowCount, int activeCount) {
    producers.clear();
    preparedAttempts.clear();
    this.incarnation = incarnation;
    this.rowCount = rowCount;
    this.unloadedRowCount = rowCount;
    this.activeCount = activeCount;
  }

  long getRowCount() {
    return rowCount;
  }

  int getActiveCount() {
    return activeCount;
  }

  int getLoadedCount() {
    return producers.size();
  }

  /**
   * Returns the applied table, unless a create, end or delete in flight makes its producers
   * irrelevant.
   */
  private @Nullable ProducerTable findBase() {
    return applied != null && incarnation != 0 && applied.incarnation == incarnation
        ? applied
        : null;
  }

  /** Returns whether {@code name} may have a row that is not in memory. */
  boolean isMissing(String name) {
    if (producers.containsKey(name)) {
      return false;
    }
    ProducerTable base = findBase();
    return base != null ? base.isMissing(name) : unloadedRowCount > 0;
  }

  void load(ProducerState producer) {
    checkState(
        applied == null, "producer %s must be loaded into the applied state", producer.getName());
    if (isMissing(producer.getName())) {
      producers.put(producer.getName(), producer);
      unloadedRowCount -= producer.hasRow() ? 1 : 0;
      indexPreparedAttempts(producer);
    }
  }

  /**
   * Returns a producer that may be modified. A new one joins the table only in {@link
   * #markChanged}.
   */
  ProducerState get(String name) {
    ProducerState producer = producers.get(name);
    if (producer != null) {
      return producer;
    }
    checkState(!isMissing(name), "the row of producer %s is not loaded", name);
    ProducerTable base = findBase();
    ProducerState original = base == null ? null : base.producers.get(name);
    if (original == null) {
      return new ProducerState(name);
    }
    producer = original.copy();
    producers.put(name, producer);
    indexPreparedAttempts(producer);
    return producer;
  }

  void markChanged(ProducerState producer) {
    if (!producer.hasRow()) {
      producers.put(producer.getName(), producer);
      rowCount++;
    }
    producer.version++;
    if (producer.isCountedActive != producer.isActive()) {
      producer.isCountedActive = producer.isActive();
      activeCount += producer.isActive() ? 1 : -1;
    }
  }

  private void indexPreparedAttempts(ProducerState producer) {
    for (Attempt attempt : producer.attempts.values()) {
      if (attempt.isPrepared()) {
        addPrepared(attempt);
      }
    }
  }

  void addPrepared(Attempt attempt) {
    preparedAttempts.put(attempt.getNumber(), attempt);
  }

  void removePrepared(Attempt attempt) {
    preparedAttempts.remove(attempt.getNumber());
  }

  /**
   * Returns the undecided attempts in the order in which they opened. They may belong to the
   * applied table, so they are read-only.
   */
  List<Attempt> listAttempts() {
    List<Attempt> attempts = new ArrayList<>();
    ProducerTable base = findBase();
    if (base != null) {
      base.listAttempts().stream().filter(this::isInherited).forEach(attempts::add);
    }
    producers.values().forEach(producer -> attempts.addAll(producer.attempts.values()));
    attempts.sort(OPEN_ORDER);
    return attempts;
  }

  /** Returns the first {@code limit} prepared elements of {@link #listAttempts}. */
  List<Attempt> listPreparedAttempts(int limit) {
    Stream<Attempt> attempts = preparedAttempts.values().stream().limit(limit);
    ProducerTable base = findBase();
    if (base != null) {
      Stream<Attempt> inherited =
          base.preparedAttempts.values().stream().filter(this::isInherited).limit(limit);
      attempts = Stream.concat(inherited, attempts).sorted(OPEN_ORDER).limit(limit);
    }
    return attempts.toList();
  }

  private boolean isInherited(Attempt appliedAttempt) {
    return !producers.containsKey(appliedAttempt.getProducer());
  }

  /**
   * Drops the idle producers without a change in flight, from this table and from {@code overlay}.
   */
  void evictIdle(@Nullable ProducerTable overlay) {
    Map<String, ProducerState> copies =
        overlay != null && overlay.findBase() != null ? overlay.producers : new HashMap<>();
    copies.values().removeIf(copy -> !copy.isActive() && isApplied(copy));
    for (var iterator = producers.values().iterator(); iterator.hasNext(); ) {
      ProducerState producer = iterator.next();
      if (!producer.isActive() && !copies.containsKey(producer.getName())) {
        iterator.remove();
        unloadedRowCount += producer.hasRow() ? 1 : 0;
      }
    }
  }

  private boolean isApplied(ProducerState copy) {
    ProducerState original = producers.get(copy.getName());
    return original != null && original.version == copy.version;
  }
}
