package io.epochstream.server.backup;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The settings of a node's uploads.
 *
 * @param uploadInterval the time between two log objects of a shard
 * @param maxObjectBytes the uncompressed size that ends an object
 * @param minBaseLogBytes a shard gets a new base once its log since the last one exceeds both this
 *     size and that base's
 * @param retention how long a state stays restorable after a later one has replaced it
 * @param erasureDeadline the time within which deleted records leave the disks and the latest state
 */
public record BackupSettings(
    Duration uploadInterval,
    int maxObjectBytes,
    long minBaseLogBytes,
    Duration retention,
    Duration erasureDeadline) {
  public static final BackupSettings DEFAULTS =
      new BackupSettings(
          Duration.ofSeconds(4), 8 << 20, 64 << 20, Duration.ofDays(7), Duration.ofDays(1));

  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(10);
  private static final int UPLOAD_INTERVALS_PER_WINDOW = 30;

  public BackupSettings(
      Duration uploadInterval, int maxObjectBytes, long minBaseLogBytes, Duration retention) {
    this(uploadInterval, maxObjectBytes, minBaseLogBytes, retention, DEFAULTS.erasureDeadline());
  }

  /** Returns how often expired objects are deleted, and each uploader reloads its shard's state. */
  Duration getCheckInterval() {
    return getCheckInterval(MAX_CHECK_INTERVAL);
  }

  Duration getCheckInterval(Duration maxInterval) {
    Duration interval = Comparators.min(retention, getErasureStep()).dividedBy(4);
    return Comparators.min(maxInterval, Comparators.max(uploadInterval, interval));
  }

  /** Returns the time between two rewrites of the rows or the objects that have deleted records. */
  public Duration getErasureStep() {
    return erasureDeadline.dividedBy(4);
  }

  /**
   * Returns the age at which a later entry causes a new base, which lets the earlier ones expire.
   */
  Duration getMaxBaseAge() {
    return Comparators.min(retention, erasureDeadline.dividedBy(2));
  }

  /** Returns the time within which a record object must be logged. It cannot be deleted earlier. */
  Duration getUploadWindow() {
    return Comparators.min(
        uploadInterval.multipliedBy(UPLOAD_INTERVALS_PER_WINDOW), getErasureStep());
  }
}
