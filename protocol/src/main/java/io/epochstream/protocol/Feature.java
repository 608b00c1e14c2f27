package io.epochstream.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A format, command or rule that a node of the previous feature level cannot handle. No node may
 * use it before the cluster has reached its level. See CONTRIBUTING.md.
 */
@InternalApi
public enum Feature {
  /** The shard log entry that raises a shard's level, and the shard row that stores it. */
  STORED_LEVEL(2),

  /** The control message by which a node asks for the reader count of another. */
  READER_BALANCING(2),

  /** {@link Command.Rollback}, and the rows and messages of an attempt that has one. */
  SAVEPOINTS(2),

  /** The log operations and rows that refer to record objects. */
  TIERING(2),

  /** The rows of the feed of commits, and its fields in the shard row. */
  COMMIT_FEED(2),

  /** The incarnation in the position of a plain producer, which then ends with that incarnation. */
  SCOPED_PRODUCER_POSITIONS(3),

  /** A node's boot witness, which 0.4.0 would not advance, and the arbiters of suspensions. */
  BOOT_WITNESS(3),

  /** The row field that distinguishes a requested close from an expiry or a fork. */
  REQUESTED_CLOSES(3),

  /** The row field with the first offset at which a seed created its stream. */
  INITIAL_OFFSETS(3),

  /** The expiry in the tombstone of a conversation whose last generation expired while open. */
  KEPT_NAME_EXPIRY(3),

  /** The shard row's history of the wall clock offsets that have dated its commits. */
  CLOCK_OFFSET_HISTORY(3),

  /** The part of a moved cluster's id that keeps its feed cursors valid. */
  MOVED_FEED_CURSORS(3),

  /** The time of a supersede in the stream's row. */
  SUPERSEDE_TIMES(3),

  /** The rule that a seed ends with {@code data-lost} instead of skipping records. */
  GAPLESS_SEEDS(3),

  /** The rule that a fork discards trimmed records, which a resolver of 0.4.0 cannot prevent. */
  DISCARDED_TRIMMED_RECORDS(3),

  /** The readings of the leaders' machine clocks, in log entries and in the shard row. */
  MACHINE_CLOCKS(3),

  /** The rule that an ended generation keeps its children's fences, for a later fork. */
  ENDED_GENERATION_FENCES(3),

  /** The rule that a message inherits its name's expiry, for which 0.4.0 refuses its repeat. */
  INHERITED_MESSAGE_EXPIRY(3);

  /** The levels at which this release can run: its own, and those of all earlier releases. */
  public static final VersionRange SUPPORTED_LEVELS = new VersionRange(1, 3);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  /** Returns the feature without which a leader refuses {@code command}, or null. */
  public static @Nullable Feature findRequiredBy(Command command) {
    return command instanceof Command.Rollback ? SAVEPOINTS : null;
  }

  public int getLevel() {
    return level;
  }

  public boolean isEnabledAt(int featureLevel) {
    return featureLevel >= level;
  }
}
