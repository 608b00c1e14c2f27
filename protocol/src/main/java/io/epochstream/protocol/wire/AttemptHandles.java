package io.epochstream.protocol.wire;

import io.epochstream.protocol.AttemptId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntStack;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sender's view of a connection's attempt handles. Binding a handle overwrites its previous
 * attempt, so no message releases a single handle, and an abandoned attempt leaks nothing.
 */
final class AttemptHandles {
  private static final long REUSE_AFTER_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int INITIAL_CAPACITY = 4;
  private static final int HINTS_PER_HANDLE = 4;

  private final Map<AttemptId, Integer> handlesByAttempt = new HashMap<>();
  private final IntStack releasedHandles = new IntArrayList();

  // By handle.
  private @Nullable AttemptId[] attempts = new AttemptId[INITIAL_CAPACITY];
  private long[] lastUseNanos = new long[INITIAL_CAPACITY];

  /**
   * The handle last used, by the low bits of the routing hash. A hit reads no part of the attempt,
   * whereas hashing it takes five cache misses.
   */
  private char[] hints = new char[INITIAL_CAPACITY * HINTS_PER_HANDLE];

  private int handleCount;
  private int reuseCandidate;

  /**
   * Returns the handle of {@code attempt} and marks it as used, or returns {@link
   * WireProtocol#NO_HANDLE}.
   */
  @SuppressWarnings("ReferenceEquality")
  int findHandle(AttemptId attempt, long routingHash, long nowNanos) {
    int hintIndex = (int) routingHash & (hints.length - 1);
    int handle = hints[hintIndex];
    if (attempts[handle] != attempt) {
      handle = handlesByAttempt.getOrDefault(attempt, WireProtocol.NO_HANDLE);
      if (handle != WireProtocol.NO_HANDLE) {
        // The caller may continue with an equal instance.
        attempts[handle] = attempt;
      }
    }
    if (handle != WireProtocol.NO_HANDLE) {
      hints[hintIndex] = (char) handle;
      lastUseNanos[handle] = nowNanos;
    }
    return handle;
  }

  /** Assigns a handle to {@code attempt}, which must have none. */
  int bindHandle(AttemptId attempt, long nowNanos) {
    int handle = releasedHandles.isEmpty() ? allocateHandle(nowNanos) : releasedHandles.popInt();
    handlesByAttempt.remove(attempts[handle]);
    handlesByAttempt.put(attempt, handle);
    attempts[handle] = attempt;
    lastUseNanos[handle] = nowNanos;
    return handle;
  }

  /** Unbinds {@code handle}, whose attempt expects no more commands. */
  void releaseHandle(int handle) {
    handlesByAttempt.remove(attempts[handle]);
    attempts[handle] = null;
    releasedHandles.push(handle);
  }

  int getHandleCount() {
    return handleCount;
  }

  int countActiveAttempts(long nowNanos) {
    int activeCount = 0;
    for (int handle : handlesByAttempt.values()) {
      activeCount += nowNanos - lastUseNanos[handle] < REUSE_AFTER_IDLE_NANOS ? 1 : 0;
    }
    return activeCount;
  }

  /** Examines one handle in rotation, and reuses it if it is idle or no new one is left. */
  private int allocateHandle(long nowNanos) {
    if (handleCount > 0) {
      reuseCandidate = (reuseCandidate + 1) % handleCount;
      if (handleCount == WireProtocol.MAX_ATTEMPT_HANDLES
          || nowNanos - lastUseNanos[reuseCandidate] >= REUSE_AFTER_IDLE_NANOS) {
        return reuseCandidate;
      }
    }
    if (handleCount == attempts.length) {
      attempts = Arrays.copyOf(attempts, 2 * handleCount);
      lastUseNanos = Arrays.copyOf(lastUseNanos, attempts.length);
      hints = new char[attempts.length * HINTS_PER_HANDLE];
    }
    return handleCount++;
  }
}
