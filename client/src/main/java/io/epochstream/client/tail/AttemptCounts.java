package io.epochstream.client.tail;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Epoch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record count and a rollback count for each of some attempts.
 *
 * <p>Most streams have one running attempt. The last updated one is therefore kept in fields, where
 * each of its records costs one cache miss and no allocation.
 */
final class AttemptCounts {
  private @Nullable String latestProducer;
  private @Nullable Epoch latestEpoch;
  private long latestCount;
  private long nameCharacterCount;
  private @Nullable Map<AttemptKey, Long> otherCounts;

  /** Only the positive ones, and null until there is one. */
  private @Nullable Map<AttemptKey, Integer> rollbackCounts;

  /** Returns 0 for an absent attempt. */
  int getRollbackCount(String producer, Epoch epoch) {
    return rollbackCounts == null
        ? 0
        : rollbackCounts.getOrDefault(new AttemptKey(producer, epoch), 0);
  }

  /** Returns the attempts with a positive rollback count, as a copy. */
  List<AttemptKey> listRolledBackAttempts() {
    return rollbackCounts == null ? List.of() : List.copyOf(rollbackCounts.keySet());
  }

  /** Like {@link #setCount}. {@code rollbackCount} must not be lower than the attempt's. */
  void setCounts(String producer, Epoch epoch, long recordCount, int rollbackCount) {
    setCount(producer, epoch, recordCount);
    if (rollbackCount > 0) {
      if (rollbackCounts == null) {
        rollbackCounts = new LinkedHashMap<>();
      }
      rollbackCounts.put(new AttemptKey(producer, epoch), rollbackCount);
    }
  }

  /** Returns 0 for an absent attempt. */
  long getCount(String producer, Epoch epoch) {
    if (isLatest(producer, epoch)) {
      return latestCount;
    }
    return otherCounts == null ? 0 : otherCounts.getOrDefault(new AttemptKey(producer, epoch), 0L);
  }

  void setCount(String producer, Epoch epoch, long count) {
    if (!isLatest(producer, epoch)) {
      vacateLatest(new AttemptKey(producer, epoch));
      nameCharacterCount += producer.length();
    }
    // A local replica passes the same instances again, so their comparison reads neither.
    latestProducer = producer;
    latestEpoch = epoch;
    latestCount = count;
  }

  void removeAttempt(AttemptKey key) {
    removeCount(key);
    if (rollbackCounts != null && rollbackCounts.remove(key) != null && rollbackCounts.isEmpty()) {
      rollbackCounts = null;
    }
  }

  private void removeCount(AttemptKey key) {
    if (isLatest(key.producer(), key.epoch())) {
      latestProducer = null;
    } else if (otherCounts == null || otherCounts.remove(key) == null) {
      return;
    }
    nameCharacterCount -= key.producer().length();
  }

  /** Returns a copy of the attempts, least recently updated first. */
  List<AttemptKey> listAttempts() {
    List<AttemptKey> keys =
        otherCounts == null ? new ArrayList<>(1) : new ArrayList<>(otherCounts.keySet());
    if (latestProducer != null) {
      keys.add(createLatestKey(latestProducer));
    }
    return keys;
  }

  /** Returns the heap size of the producer names, plus {@code bytesPerAttempt} for each attempt. */
  long estimateBytes(int bytesPerAttempt) {
    long attemptCount =
        (latestProducer == null ? 0L : 1L)
            + (otherCounts == null ? 0 : otherCounts.size())
            + (rollbackCounts == null ? 0 : rollbackCounts.size());
    return attemptCount * bytesPerAttempt + Character.BYTES * nameCharacterCount;
  }

  boolean isEmpty() {
    return latestProducer == null && (otherCounts == null || otherCounts.isEmpty());
  }

  void clear() {
    latestProducer = null;
    otherCounts = null;
    rollbackCounts = null;
    nameCharacterCount = 0;
  }

  private boolean isLatest(String producer, Epoch epoch) {
    return Objects.equals(epoch, latestEpoch) && Objects.equals(producer, latestProducer);
  }

  private void vacateLatest(AttemptKey key) {
    removeCount(key);
    if (latestProducer != null) {
      if (otherCounts == null) {
        otherCounts = new LinkedHashMap<>();
      }
      otherCounts.put(createLatestKey(latestProducer), latestCount);
    }
  }

  private AttemptKey createLatestKey(String producer) {
    return new AttemptKey(producer, requireNonNull(latestEpoch));
  }
}
