package io.epochstream.bench.workload;

import java.util.List;
import java.util.Locale;

/**
 * One {@code [[events]]} table. Keys that its kind does not take are 0, and {@code target} is then
 * {@code SAME}.
 *
 * @param atSeconds the start, counted from the end of the warm-up
 */
public record TimedEvent(
    Kind kind,
    double atSeconds,
    double forSeconds,
    double graceSeconds,
    double share,
    double spreadSeconds,
    double factor,
    double fromStartShare,
    MachineSelector target,
    double fsyncDelayMs,
    Direction direction,
    long offsetMs) {
  /** The effect of an event, with the keys that it takes beside the times. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  public enum Kind {
    WORKER_LOSS("share", "spread_s"),
    WORKER_PAUSE("share"),
    ATTEMPT_FAILURES("share"),
    LOAD_BURST("factor"),
    RERANK,
    READER_DISCONNECT("share", "spread_s", "from_start_share"),
    SERVER_POWER_LOSS("target"),
    SERVER_REPLACE("target"),
    SERVER_PAUSE("target"),
    SERVER_SLOW_DISK("target", "fsync_delay_ms"),
    SERVER_CPU_CONTENTION("target", "factor"),
    SERVER_PARTITION("target", "direction"),
    SERVER_CLOCK_STEP("target", "offset_ms"),
    SERVER_COLD_CACHE,
    SERVER_ADD("share"),
    SERVER_ROLLING_RESTART;

    private final List<String> extraKeys;

    Kind(String... extraKeys) {
      this.extraKeys = List.of(extraKeys);
    }

    boolean acceptsKey(String key) {
      return extraKeys.contains(key);
    }

    public boolean isServerEvent() {
      return name().startsWith("SERVER_");
    }

    /** Returns whether the readers of the target machine give failover samples. */
    public boolean isOutage() {
      return this == SERVER_POWER_LOSS
          || this == SERVER_REPLACE
          || this == SERVER_PAUSE
          || this == SERVER_PARTITION;
    }

    public String getTomlName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Chooses the server machines that an event affects. */
  public enum MachineSelector {
    BUSIEST,
    RANDOM,
    SAME,
    ALL
  }

  /** The traffic with other servers that a partition drops. */
  public enum Direction {
    BOTH,
    OUTBOUND
  }
}
