package io.epochstream.core;

/** The replicated state that the streams of one shard share. Owned by the shard loop. */
public final class ShardState {
  private ShardSettings settings;
  private long timeMs;
  private long lastIncarnation;
  private long lastAttemptNumber;
  private StartThreshold purgeHorizon;
  private long purgedIncarnation;
  private WallClockEstimate wallClock;

  /** Set by each log entry, so it is neither stored nor copied. */
  private boolean legacyEntry;

  /** Creates the state of a shard that has applied nothing. */
  public ShardState() {
    this(ShardSettings.DEFAULT, 0, 0, 0, StartThreshold.NONE, 0, WallClockEstimate.NONE);
  }

  ShardState(
      ShardSettings settings,
      long timeMs,
      long lastIncarnation,
      long lastAttemptNumber,
      StartThreshold purgeHorizon,
      long purgedIncarnation,
      WallClockEstimate wallClock) {
    this.settings = settings;
    this.timeMs = timeMs;
    this.lastIncarnation = lastIncarnation;
    this.lastAttemptNumber = lastAttemptNumber;
    this.purgeHorizon = purgeHorizon;
    this.purgedIncarnation = purgedIncarnation;
    this.wallClock = wallClock;
  }

  /** Returns an independent copy, for the leader's speculative execution or for a split. */
  public ShardState copy() {
    return new ShardState(
        settings,
        timeMs,
        lastIncarnation,
        lastAttemptNumber,
        purgeHorizon,
        purgedIncarnation,
        wallClock);
  }

  /**
   * Returns whether the running operation is from a log entry of version 6 or earlier. It must
   * leave the state that a replica reads from the rows of that release.
   */
  public boolean isLegacyEntry() {
    return legacyEntry;
  }

  public void setLegacyEntry(boolean legacyEntry) {
    this.legacyEntry = legacyEntry;
  }

  public ShardSettings getSettings() {
    return settings;
  }

  public void setSettings(ShardSettings settings) {
    this.settings = settings;
  }

  /** Returns the shard time, which advances by measured elapsed time and drives all deadlines. */
  public long getTimeMs() {
    return timeMs;
  }

  /** Moves the time to {@code nowMs}, unless it is later already. */
  public void advanceTime(long nowMs) {
    timeMs = Math.max(timeMs, nowMs);
  }

  public WallClockEstimate getWallClock() {
    return wallClock;
  }

  /** Records that the wall clock shows {@code wallClockMs} at the current shard time. */
  public void recordWallClock(long wallClockMs) {
    wallClock = wallClock.withReading(timeMs, wallClockMs);
    if (!legacyEntry) {
      wallClock = wallClock.withLatestOffsetRetained();
    }
  }

  /** Returns the merged thresholds of all folded tombstones. */
  StartThreshold getPurgeHorizon() {
    return purgeHorizon;
  }

  void raisePurgeHorizon(StartThreshold threshold) {
    purgeHorizon = purgeHorizon.mergeWith(threshold);
  }

  /** Returns the highest incarnation of any folded tombstone, or 0. */
  long getPurgedIncarnation() {
    return purgedIncarnation;
  }

  void raisePurgedIncarnation(long incarnation) {
    purgedIncarnation = Math.max(purgedIncarnation, incarnation);
  }

  long getLastIncarnation() {
    return lastIncarnation;
  }

  long allocateIncarnation() {
    return ++lastIncarnation;
  }

  /** Returns the highest {@link Attempt#getNumber} so far, or 0. */
  public long getLastAttemptNumber() {
    return lastAttemptNumber;
  }

  long allocateAttemptNumber() {
    return ++lastAttemptNumber;
  }
}
