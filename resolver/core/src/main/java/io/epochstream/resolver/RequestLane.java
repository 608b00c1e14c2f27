package io.epochstream.resolver;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leaders' requests that wait for the engine's rate. All calls are on one event loop.
 *
 * <p>After an outage, most of a backlog concerns attempts that their workers have since decided. A
 * leader repeats a request only while a writer waits, so the most recently repeated request takes
 * every other turn. The oldest request takes the remaining turns.
 */
final class RequestLane {
  private static final int MAX_REPEATED_KEYS = 1024;

  /** A single queued task would precede all polls, and so starve them during a backlog. */
  private static final int MAX_QUEUED_TASKS = 2;

  final ScanRequests requests;
  private final int maxRequestCount;
  private final Set<Object> pendingKeys = new HashSet<>();
  private final Map<Object, Runnable> waitingActions = new LinkedHashMap<>();

  /** In the order of their repetitions. Also has keys that no longer wait. */
  private final ArrayDeque<Object> repeatedKeys = new ArrayDeque<>();

  private boolean wasLastRepeated;

  RequestLane(ScanRequests requests, int maxRequestCount) {
    this.requests = requests;
    this.maxRequestCount = maxRequestCount;
    requests.engineQueue.setDrainListener(this::startRequests);
  }

  /** Returns whether the request of {@code key} waits or runs. */
  boolean hasRequest(Object key) {
    return pendingKeys.contains(key);
  }

  /**
   * Queues {@code action}, unless the lane is full or has the request already. The action must lead
   * to {@link #finishRequest}.
   */
  void offerRequest(Object key, boolean isRepeated, Runnable action) {
    if (pendingKeys.size() < maxRequestCount && pendingKeys.add(key)) {
      waitingActions.put(key, action);
    }
    if (isRepeated && waitingActions.containsKey(key)) {
      if (repeatedKeys.size() == MAX_REPEATED_KEYS) {
        repeatedKeys.removeFirst();
      }
      repeatedKeys.addLast(key);
    }
    startRequests();
  }

  void finishRequest(Object key) {
    pendingKeys.remove(key);
  }

  private void startRequests() {
    while (requests.engineQueue.getTaskCount() < MAX_QUEUED_TASKS && !waitingActions.isEmpty()) {
      Runnable repeated = wasLastRepeated ? null : pollRepeatedAction();
      wasLastRepeated = repeated != null;
      if (repeated != null) {
        repeated.run();
      } else {
        Iterator<Runnable> actions = waitingActions.values().iterator();
        Runnable oldest = actions.next();
        actions.remove();
        oldest.run();
      }
    }
  }

  private @Nullable Runnable pollRepeatedAction() {
    Runnable action = null;
    while (action == null && !repeatedKeys.isEmpty()) {
      action = waitingActions.remove(repeatedKeys.removeLast());
    }
    return action;
  }
}
