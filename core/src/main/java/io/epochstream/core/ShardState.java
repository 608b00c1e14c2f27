package io.epochstream.core;

/** The replicated state that the streams of one shard share. Owned by the shard loop. */
public final class ShardState {
  private ShardSettings settings;
  private long timeMs;
  private long lastIncarnation;
  private long lastAttemptNumber;
  private long purgeHorizonMs;
  private long purgedIncarnation;

  /** Creates the state of a shard that has applied nothing. */
  public ShardState() {
    this(ShardSettings.DEFAULT, 0, 0, 0, 0, 0);
  }

  ShardState(
      ShardSettings settings,
      long timeMs,
      long lastIncarnation,
      long lastAttemptNumber,
      long purgeHorizonMs,
      long purgedIncarnation) {
    this.settings = settings;
    this.timeMs = timeMs;
    this.lastIncarnation = lastIncarnation;
    this.lastAttemptNumber = lastAttemptNumber;
    this.purgeHorizonMs = purgeHorizonMs;
    this.purgedIncarnation = purgedIncarnation;
  }

  /** Returns an independent copy, for the leader's speculative execution or for a split. */
  public ShardState copy() {
    return new ShardState(
        settings, timeMs, lastIncarnation, lastAttemptNumber, purgeHorizonMs, purgedIncarnation);
  }

  public ShardSettings getSettings() {
    return settings;
  }

  public void setSettings(ShardSettings settings) {
    this.settings = settings;
  }

  public long getTimeMs() {
    return timeMs;
  }

  /** Moves the time to {@code nowMs}, unless it is later already. */
  public void advanceTime(long nowMs) {
    timeMs = Math.max(timeMs, nowMs);
  }

  /** Returns the latest threshold of any folded tombstone, or 0. */
  public long getPurgeHorizonMs() {
    return purgeHorizonMs;
  }

  void raisePurgeHorizon(long thresholdMs) {
    purgeHorizonMs = Math.max(purgeHorizonMs, thresholdMs);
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
