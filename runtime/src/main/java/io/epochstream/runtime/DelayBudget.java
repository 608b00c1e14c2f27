package io.epochstream.runtime;

/**
 * Every delay that a node adds on purpose, so that work shares packets, wake-ups and fsyncs. Each
 * is a share of the p99 latency limit that it counts against. The classes that apply a delay scale
 * it with their load, from zero on an idle node. docs/delays.md adds them up.
 */
public final class DelayBudget {
  /** From an attempt's completion until a reader has it. */
  private static final int COMMIT_LIMIT_MS = 25;

  /** From an append until its acknowledgement. */
  private static final int ACK_LIMIT_MS = 50;

  /** From an append until a provisional reader has it. */
  private static final int PROVISIONAL_LIMIT_MS = 100;

  /** The commit limit during a fault. A saturated node also lets provisional records take this. */
  private static final int DEGRADED_LIMIT_MS = 500;

  private static final long NANOS_PER_MS = 1_000_000;

  /** {@code prepare} and {@code commit} each wait for one round. */
  private static final int LOG_ROUNDS_PER_COMMIT = 2;

  /** The time between two group commits of the log. */
  public static final long LOG_ROUND_NANOS =
      COMMIT_LIMIT_MS * NANOS_PER_MS * 2 / 5 / LOG_ROUNDS_PER_COMMIT;

  /** How long a round's fsync waits for the entries of the peers' rounds. */
  public static final long PEER_ENTRY_WAIT_NANOS = LOG_ROUND_NANOS / 10;

  /** How long a client's append waits for later messages. */
  public static final int LINGER_MS = ACK_LIMIT_MS * 2 / 3;

  /** How long a provisional event waits for later events of its reader. */
  public static final long EVENT_HOLD_NANOS = PROVISIONAL_LIMIT_MS * NANOS_PER_MS / 5;

  /** How long a client's append waits for later records of its attempt, including the linger. */
  public static final int MERGE_WINDOW_MS = DEGRADED_LIMIT_MS * 2 / 5;

  /** The linger of a fully saturated loop. */
  public static final int SATURATED_LINGER_MS = MERGE_WINDOW_MS * 3 / 4;

  /**
   * The event hold of a fully saturated loop. It takes half of what the merge window leaves,
   * because a record on such a node also waits in queues.
   */
  public static final long SATURATED_EVENT_HOLD_NANOS =
      (DEGRADED_LIMIT_MS - MERGE_WINDOW_MS) * NANOS_PER_MS / 2;

  /** A commit passes through an I/O loop five times, which may add an eighth of its limit. */
  private static final long POLL_INTERVAL_NANOS = COMMIT_LIMIT_MS * NANOS_PER_MS / 8 / 5;

  /** Exceeds a round, whose timer thus wakes the shard loop. A request waits for that anyway. */
  private static final long HAND_OFF_NANOS = LOG_ROUND_NANOS * 5 / 4;

  private DelayBudget() {}

  /** Returns the minimum time between two polls of an I/O loop. See journal/node-threads.md. */
  public static long computePollIntervalNanos(int lingerMs) {
    return POLL_INTERVAL_NANOS * lingerMs / LINGER_MS;
  }

  /** Returns how long requests may wait for the shard loop to wake by itself. */
  public static long computeHandOffNanos(int lingerMs) {
    return HAND_OFF_NANOS * lingerMs / LINGER_MS;
  }

  /** Returns how long an I/O loop collects requests, to make fewer and larger log entries. */
  public static long computeCollectionNanos(int mergeWindowMs) {
    return mergeWindowMs * NANOS_PER_MS / 20;
  }

  /** Returns how long provisional records wait to share a frame to a subscriber. */
  public static int computePushDelayMs(int lingerMs) {
    return lingerMs / 3;
  }

  /**
   * Returns how long an acknowledgement waits for the others of its frame.
   *
   * @param responseMs the node's mean response time, over which those are spread
   * @param acceptedDelayMs the longest delay that the client accepts
   */
  public static int computeAckDelayMs(int lingerMs, long responseMs, int acceptedDelayMs) {
    int maxDelayMs = Math.min(acceptedDelayMs, LINGER_MS) / 2;
    return lingerMs == 0 ? 0 : (int) Math.min(maxDelayMs, Math.max(lingerMs / 2, responseMs));
  }
}
