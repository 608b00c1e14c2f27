package io.epochstream.core;

import io.epochstream.core.feed.FeedHistory;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.ReservedNames;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The replicated state that the streams of one shard share. Owned by the shard loop. */
public final class ShardState {
  /** The level of a shard whose log has not raised it. */
  static final int INITIAL_FEATURE_LEVEL = 1;

  // The skip is random, so that two restores of one backup issue different incarnations. An offset
  // token has room for 2^53, which is over 8,000 skips.
  private static final long MIN_SKIPPED_INCARNATIONS = 1L << 32;
  private static final long MAX_SKIPPED_INCARNATIONS = 1L << 40;

  private static final int MAX_MACHINE_CLOCKS = 8;

  /** Exceeds the rounding errors of two readings of a machine's clock. */
  private static final long MACHINE_CLOCK_TOLERANCE_MS = 10;

  private ShardSettings settings;
  private long timeMs;
  private long lastIncarnation;
  private long lastAttemptNumber;
  private StartThreshold purgeHorizon;
  private long purgedIncarnation;
  private WallClockEstimate wallClock;
  ClockOffsetHistory offsetHistory = ClockOffsetHistory.EMPTY;

  /**
   * The clocks of the latest leaders, oldest first. Each has its time minus the shard time, plus
   * the downtime that {@link #wallClock} has counted since.
   */
  List<MachineClockReading> machineClocks = List.of();

  /** The {@link DataLoss#unprovenTimeMs} that this state would have as the source of a rebuild. */
  long unprovenTimeMs = DataLoss.NO_TIME;

  private DataLoss dataLoss = DataLoss.NONE;
  private int featureLevel = INITIAL_FEATURE_LEVEL;
  private boolean hasArchivedNames;
  FeedHistory feedHistory = FeedHistory.INITIAL;
  long nextFeedSequence;

  /** Set by each log entry, so it is neither stored nor copied. */
  private boolean legacyEntry;

  /** Likewise. Whether the running operation is from a log entry of version 7 or earlier. */
  private boolean precedesGenerations;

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
    ShardState copy =
        new ShardState(
            settings,
            timeMs,
            lastIncarnation,
            lastAttemptNumber,
            purgeHorizon,
            purgedIncarnation,
            wallClock);
    copy.unprovenTimeMs = unprovenTimeMs;
    copy.offsetHistory = offsetHistory;
    copy.machineClocks = machineClocks;
    copy.dataLoss = dataLoss;
    copy.featureLevel = featureLevel;
    copy.hasArchivedNames = hasArchivedNames;
    copy.feedHistory = feedHistory;
    copy.nextFeedSequence = nextFeedSequence;
    return copy;
  }

  /**
   * Returns the level that decides this shard's formats and rules. It follows the cluster's level
   * through the log, so it changes at the same index on every replica.
   */
  public int getFeatureLevel() {
    return featureLevel;
  }

  public void raiseFeatureLevel(int level) {
    if (!hasOffsetHistory() && Feature.CLOCK_OFFSET_HISTORY.isEnabledAt(level)) {
      offsetHistory =
          offsetHistory.withChange(timeMs, getExpiryOffsetMs(), wallClock.latestOffsetMs());
    }
    featureLevel = Math.max(featureLevel, level);
  }

  /** Returns false only if no name was ever archived, so that a stream without a row is absent. */
  public boolean hasArchivedNames() {
    return hasArchivedNames;
  }

  void markNamesArchived() {
    hasArchivedNames = true;
  }

  public FeedHistory getFeedHistory() {
    return feedHistory;
  }

  /** Gives the shard its own feed log, if this state comes from one with another start hash. */
  public void continueFeedAt(long startHash) {
    feedHistory =
        feedHistory.continueAt(startHash, nextFeedSequence, dataLoss.lastSkippedIncarnation());
  }

  /** Returns the sequence of the next feed entry. A speculative state does not advance it. */
  public long getNextFeedSequence() {
    return nextFeedSequence;
  }

  public void advanceFeedSequence() {
    nextFeedSequence++;
  }

  public DataLoss getDataLoss() {
    return dataLoss;
  }

  /** A new loss also restarts the feed. Progress in the sweep of the latest one does not. */
  public void setDataLoss(DataLoss loss) {
    if (loss.lastSkippedIncarnation() != dataLoss.lastSkippedIncarnation()) {
      feedHistory = feedHistory.restartAt(nextFeedSequence);
    }
    dataLoss = loss;
    lastIncarnation = Math.max(lastIncarnation, loss.lastSkippedIncarnation());
  }

  /**
   * Records that a lost history may have continued from this state. It takes constant time: each
   * stream for which {@link #mayLackCommits} then holds changes in its next maintenance.
   */
  public void recordDataLoss(RandomGenerator random, long wallClockMs) {
    long skippedCount = random.nextLong(MIN_SKIPPED_INCARNATIONS, MAX_SKIPPED_INCARNATIONS);
    setDataLoss(
        new DataLoss(
            dataLoss.restoreId(),
            lastIncarnation,
            lastIncarnation + skippedCount,
            wallClockMs,
            Math.min(dataLoss.unprovenTimeMs(), unprovenTimeMs),
            /* sweptHash= */ 0));
    clearUnprovenEntries();
  }

  public boolean hasUnprovenEntries() {
    return unprovenTimeMs != DataLoss.NO_TIME;
  }

  /** Records that the entries from the shard time {@code entryTimeMs} on may not have committed. */
  public void recordUnprovenEntries(long entryTimeMs) {
    unprovenTimeMs = entryTimeMs;
  }

  /** Records that no other history contradicts the applied entries. */
  public void clearUnprovenEntries() {
    unprovenTimeMs = DataLoss.NO_TIME;
  }

  /** Returns whether the lost history may have other records at the offsets of {@code stream}. */
  boolean hasUnprovenWrite(StreamState stream) {
    return stream.lastWriteMs >= dataLoss.unprovenTimeMs();
  }

  /** Returns whether a lost history can have issued {@code incarnation}. */
  public boolean isLostIncarnation(long incarnation) {
    return !dataLoss.equals(DataLoss.NONE)
        && incarnation != 0
        && (incarnation <= dataLoss.lastSkippedIncarnation() || incarnation > lastIncarnation);
  }

  /**
   * Returns whether a lost history may have added records to {@code stream}, and the stream does
   * not show that yet. Its maintenance must then precede any command or answer.
   */
  public boolean mayLackCommits(StreamState stream) {
    return stream.getIncarnation() <= dataLoss.lastKeptIncarnation()
        && stream.exists()
        && (!stream.hasEnded() || hasUnprovenWrite(stream))
        && !stream.getName().startsWith(ReservedNames.PREFIX);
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

  /**
   * Returns whether the running operation's release had no commit times, and changed the content
   * type of a stream that an abort had created.
   */
  boolean precedesGenerations() {
    return precedesGenerations;
  }

  public void setPrecedesGenerations(boolean precedesGenerations) {
    this.precedesGenerations = precedesGenerations;
  }

  /** Returns the wall clock time to store with a commit, or 0 if it gets none. */
  public long getCommitTimeMs() {
    return precedesGenerations ? 0 : Math.max(0, timeMs + wallClock.latestOffsetMs());
  }

  /** Returns a lower bound on the times of the commits from the shard time {@code sinceMs} on. */
  public long getMinCommitTimeMs(long sinceMs) {
    return sinceMs
        + (hasOffsetHistory()
            ? offsetHistory.getLowestOffsetMs(sinceMs, wallClock.latestOffsetMs())
            : getExpiryOffsetMs());
  }

  boolean hasOffsetHistory() {
    return Feature.CLOCK_OFFSET_HISTORY.isEnabledAt(featureLevel);
  }

  private long getExpiryOffsetMs() {
    return wallClock.getExpiryOffsetMs(settings.maxClockErrorMs());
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
    if (hasOffsetHistory() && wallClock.hasReading()) {
      offsetHistory =
          offsetHistory.withChange(timeMs, wallClock.latestOffsetMs(), wallClockMs - timeMs);
    }
    if (wallClockMs - timeMs + MACHINE_CLOCK_TOLERANCE_MS
        < Math.min(wallClock.latestOffsetMs(), wallClock.lowestOffsetMs())) {
      // This may be a correction, whose offset includes downtime that is not counted yet.
      machineClocks = List.of();
    }
    wallClock = wallClock.withReading(timeMs, wallClockMs);
    if (!legacyEntry) {
      wallClock = wallClock.withLatestOffsetRetained();
    }
  }

  /**
   * Records the leader's {@code reading} at the current shard time. Fixed expiries count the time
   * by which that clock has advanced more than the shard's, as far as the wall clock shows it too.
   */
  public void recordMachineClock(MachineClockReading reading) {
    MachineClockReading current = reading.addTime(-timeMs);
    long measuredMs =
        machineClocks.stream()
            .filter(earlier -> earlier.clockId() == current.clockId())
            .mapToLong(earlier -> current.timeMs() - earlier.timeMs() - MACHINE_CLOCK_TOLERANCE_MS)
            .sum();
    long downtimeMs =
        Math.max(0, Math.min(measuredMs, wallClock.latestOffsetMs() - wallClock.lowestOffsetMs()));
    wallClock = wallClock.withDowntime(downtimeMs);
    List<MachineClockReading> clocks = new ArrayList<>();
    machineClocks.stream()
        .filter(other -> other.clockId() != current.clockId())
        .forEach(other -> clocks.add(other.addTime(downtimeMs)));
    clocks.add(current);
    machineClocks =
        List.copyOf(clocks.subList(Math.max(0, clocks.size() - MAX_MACHINE_CLOCKS), clocks.size()));
  }

  public boolean hasMachineClock(long clockId) {
    return machineClocks.stream().anyMatch(clock -> clock.clockId() == clockId);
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
