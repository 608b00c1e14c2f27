package io.epochstream.bench.workload;

/** One {@code [[readers]]} table. */
public record ReaderGroup(
    String name,
    boolean fixed,
    int count,
    String target,
    double zipfExponent,
    Mode mode,
    Distribution sessionSeconds,
    double fromStartShare,
    double reconnectMeanSeconds,
    Distribution reconnectDelayMs,
    double halfOpenShare,
    double readBytesPerSecond,
    double steadyP99Ms) {
  /** The target that selects the streams in no producer group. */
  public static final String IDLE_TARGET = "idle";

  /** The target that selects streams closed earlier in the run. */
  public static final String CLOSED_TARGET = "closed";

  /** The view that a reader follows. */
  public enum Mode {
    COMMITTED,
    PROVISIONAL
  }

  public boolean isProvisional() {
    return mode == Mode.PROVISIONAL;
  }

  ReaderGroup applyScale(double scale) {
    return fixed
        ? this
        : new ReaderGroup(
            name,
            false,
            Workload.scaleCount(count, scale),
            target,
            zipfExponent,
            mode,
            sessionSeconds,
            fromStartShare,
            reconnectMeanSeconds,
            reconnectDelayMs,
            halfOpenShare,
            readBytesPerSecond,
            steadyP99Ms);
  }
}
