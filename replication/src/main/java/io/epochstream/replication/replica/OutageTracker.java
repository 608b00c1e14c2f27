package io.epochstream.replication.replica;

import io.epochstream.runtime.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tracks the voters that may need older log entries because of an outage. Only a leader sees a
 * voter's progress, so each node asks the voter itself. See journal/returning-node.md. Owned by the
 * shard loop.
 */
public final class OutageTracker {
  /** How long a returned voter may need the older entries, unless it has caught up earlier. */
  public static final long CATCH_UP_NANOS = 60_000_000_000L;

  /** A returned voter can take itself for current until it has heard from its leaders. */
  static final long QUERY_DELAY_NANOS = 3_000_000_000L;

  private final EventLoop loop;
  private final Map<Integer, Long> lastOutageNanosByVoter = new TreeMap<>();

  OutageTracker(EventLoop loop) {
    this.loop = loop;
  }

  void recordOutages(Collection<Integer> voterIds) {
    voterIds.forEach(voterId -> lastOutageNanosByVoter.put(voterId, loop.nanoTime()));
  }

  /** Returns the voters that have been back for long enough to know whether they lag. */
  List<Integer> listReturnedVoters() {
    return lastOutageNanosByVoter.entrySet().stream()
        .filter(entry -> loop.nanoTime() - entry.getValue() >= QUERY_DELAY_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Ignores a report that may precede the voter's latest outage. */
  void recordCatchUpReport(int voterId) {
    if (listReturnedVoters().contains(voterId)) {
      lastOutageNanosByVoter.remove(voterId);
    }
  }

  boolean needsOlderEntries() {
    lastOutageNanosByVoter.values().removeIf(nanos -> loop.nanoTime() - nanos >= CATCH_UP_NANOS);
    return !lastOutageNanosByVoter.isEmpty();
  }
}
