package io.epochstream.core;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.AttemptId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The producers of one stream that are in memory: the owner, all active ones, and idle ones until
 * eviction. Most streams have only an owner, and allocate no map.
 *
 * <p>A speculative table overlays the applied one and copies any other producer on first access.
 * That is sound because the applied table changes only by commands that already ran on the overlay:
 * a producer that the overlay has not copied has no change in flight.
 */
final class ProducerTable {
  static final Comparator<Attempt> OPEN_ORDER = Comparator.comparingLong(Attempt::getNumber);

  private final @Nullable ProducerTable applied;

  /** Null until the owner has changed. */
  private @Nullable ProducerState owner;

  /** The producers other than the owner. */
  private Map<String, ProducerState> producers = Collections.emptyMap();

  /** The prepared attempts of {@link #producers} by attempt number, which open replies list. */
  private SortedMap<Long, Attempt> preparedAttempts = Collections.emptySortedMap();

  /**
   * The incarnation in the keys of the producers' idle rows, or 0 if the stream keeps no producer.
   */
  private long incarnation;

  private long rowCount;
  private long unloadedRowCount;
  private int activeCount;

  /** The estimated heap size of the active producers. */
  private long activeBytes;

  /** The same for the idle producers in memory. Valid only in the applied table. */
  private long idleBytes;

  ProducerTable() {
    applied = null;
  }

  /** Creates an overlay on {@code applied}. */
  ProducerTable(ProducerTable applied) {
    this.applied = applied;
    owner = applied.owner == null ? null : applied.owner.copy();
    incarnation = applied.incarnation;
    rowCount = applied.rowCount;
    activeCount = applied.activeCount;
    activeBytes = applied.activeBytes;
  }

  /**
   * Drops all producers from memory, and declares how many rows {@code incarnation} has on disk
   * besides the owner's.
   */
  void reset(long incarnation, long rowCount, int activeCount) {
    owner = null;
    producers = Collections.emptyMap();
    preparedAttempts = Collections.emptySortedMap();
    this.incarnation = incarnation;
    this.rowCount = rowCount;
    this.unloadedRowCount = rowCount;
    this.activeCount = activeCount;
    activeBytes = 0;
    idleBytes = 0;
  }

  /** Takes the contents of {@code source}, which must have no producer but an idle owner. */
  void takeContents(ProducerTable source) {
    reset(source.incarnation, 0, 0);
    owner = source.owner;
    idleBytes = source.idleBytes;
  }

  void setIncarnation(long value) {
    incarnation = value;
  }

  long getRowCount() {
    return rowCount;
  }

  int getActiveCount() {
    return activeCount;
  }

  long getActiveBytes() {
    return activeBytes;
  }

  long getIdleBytes() {
    return idleBytes;
  }

  int getLoadedCount() {
    return producers.size() + (owner == null ? 0 : 1);
  }

  @Nullable ProducerState findOwner() {
    return owner;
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
    if (isOwnerName(name) || producers.containsKey(name)) {
      return false;
    }
    ProducerTable base = findBase();
    return base != null ? base.isMissing(name) : unloadedRowCount > 0;
  }

  void load(ProducerState producer) {
    checkState(
        applied == null, "producer %s must be loaded into the applied state", producer.getName());
    if (producer.isOwner()) {
      if (owner != null) {
        subtractSize(owner);
      }
      owner = producer;
      addSize(producer);
    } else if (isMissing(producer.getName())) {
      addProducer(producer);
      addSize(producer);
      unloadedRowCount -= producer.hasRow() ? 1 : 0;
    }
  }

  /**
   * Returns a producer that may be modified. A new one joins the table only in {@link
   * #markChanged}.
   */
  ProducerState get(String name) {
    if (isOwnerName(name)) {
      return owner != null ? owner : new ProducerState(name);
    }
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
    addProducer(producer);
    return producer;
  }

  void markChanged(ProducerState producer) {
    if (!producer.hasRow() && producer.isOwner()) {
      owner = producer;
    } else if (!producer.hasRow()) {
      addProducer(producer);
      rowCount++;
    }
    producer.version++;
    subtractSize(producer);
    if (producer.isCountedActive != producer.isActive()) {
      producer.isCountedActive = producer.isActive();
      activeCount += producer.isActive() ? 1 : -1;
    }
    addSize(producer);
  }

  private void addSize(ProducerState producer) {
    producer.countedBytes = producer.estimateBytes();
    addBytes(producer.isCountedActive, producer.countedBytes);
  }

  private void subtractSize(ProducerState producer) {
    addBytes(producer.isCountedActive, -producer.countedBytes);
  }

  private void addBytes(boolean isActive, long byteCount) {
    if (isActive) {
      activeBytes += byteCount;
    } else {
      idleBytes += byteCount;
    }
  }

  private static boolean isOwnerName(String name) {
    return name.equals(AttemptId.DEFAULT_PRODUCER);
  }

  private void addProducer(ProducerState producer) {
    if (producers.isEmpty()) {
      producers = new HashMap<>(2);
      preparedAttempts = new TreeMap<>();
    }
    producers.put(producer.getName(), producer);
    for (Attempt attempt : producer.attempts) {
      if (attempt.isPrepared()) {
        addPrepared(attempt);
      }
    }
  }

  void addPrepared(Attempt attempt) {
    if (!isOwnerName(attempt.getProducer())) {
      preparedAttempts.put(attempt.getNumber(), attempt);
    }
  }

  void removePrepared(Attempt attempt) {
    if (!isOwnerName(attempt.getProducer())) {
      preparedAttempts.remove(attempt.getNumber());
    }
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
    if (owner != null) {
      Collections.addAll(attempts, owner.attempts);
    }
    producers.values().forEach(producer -> Collections.addAll(attempts, producer.attempts));
    attempts.sort(OPEN_ORDER);
    return attempts;
  }

  /** Returns the first {@code limit} prepared elements of {@link #listAttempts}. */
  List<Attempt> listPreparedAttempts(int limit) {
    List<Attempt> attempts =
        new ArrayList<>(owner == null ? List.of() : owner.selectAttempts(Attempt::isPrepared));
    Iterables.addAll(attempts, Iterables.limit(preparedAttempts.values(), limit));
    ProducerTable base = findBase();
    if (base != null && !base.preparedAttempts.isEmpty()) {
      base.preparedAttempts.values().stream()
          .filter(this::isInherited)
          .limit(limit)
          .forEach(attempts::add);
    }
    attempts.sort(OPEN_ORDER);
    return attempts.subList(0, Math.min(limit, attempts.size()));
  }

  private boolean isInherited(Attempt appliedAttempt) {
    String name = appliedAttempt.getProducer();
    return !isOwnerName(name) && !producers.containsKey(name);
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
        subtractSize(producer);
        unloadedRowCount += producer.hasRow() ? 1 : 0;
      }
    }
  }

  private boolean isApplied(ProducerState copy) {
    ProducerState original = producers.get(copy.getName());
    return original != null && original.version == copy.version;
  }
}
