package io.epochstream.replication.group;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Tuning of one node's replication. No value affects safety.
 *
 * @param failureTimeout silence after which a peer counts as failed, before the allowances for
 *     round-trip time and scheduling delay
 * @param diskStallTimeout duration of one fsync after which a leader hands its groups over
 * @param suspensionDelay time for which a voter is unreachable before its groups suspend it, so
 *     that the other voters can restart without it. A tenth of it applies if its process has
 *     exited, or another voter is shutting down
 * @param balanceWindow time over which loop utilization is averaged before leadership returns. A
 *     slow node is detected in about a third of it. It should be longer than a collector cycle or a
 *     burst
 * @param checkpointBytes log growth that triggers a checkpoint, and so bounds the replay after a
 *     restart. A log that grows this much within seconds uses {@code retainedLogBytes} instead
 * @param retainedLogBytes log kept on disk so that a lagging replica needs no snapshot
 * @param outageLogBytes replaces {@code retainedLogBytes} while a voter is down or catching up
 * @param logCacheBytes the limit on entries that a group keeps on the heap to apply or send, beside
 *     a leader's unapplied proposals
 * @param catchUpBytesPerSecond limit on the snapshots and on-disk log that this node sends
 * @param idleCopyBytesPerSecond replaces {@code catchUpBytesPerSecond} for snapshots while this
 *     node has little load and its log's syncs are fast
 */
public record ReplicationSettings(
    Duration failureTimeout,
    Duration diskStallTimeout,
    Duration suspensionDelay,
    Duration balanceWindow,
    long checkpointBytes,
    long retainedLogBytes,
    long outageLogBytes,
    long logCacheBytes,
    long catchUpBytesPerSecond,
    long idleCopyBytesPerSecond) {
  public static final ReplicationSettings DEFAULTS =
      new ReplicationSettings(
          Duration.ofMillis(150),
          Duration.ofMillis(1000),
          Duration.ofSeconds(10),
          Duration.ofSeconds(3),
          128L << 20,
          512L << 20,
          4L << 30,
          32L << 20,
          128L << 20,
          2L << 30);

  public ReplicationSettings {
    checkArgument(
        failureTimeout.toMillis() >= 100,
        "failureTimeout %s is below 100 ms, two heartbeat intervals",
        failureTimeout);
    checkArgument(
        diskStallTimeout.toMillis() > 0, "diskStallTimeout %s is below 1 ms", diskStallTimeout);
    checkArgument(
        suspensionDelay.toMillis() > 0, "suspensionDelay %s is below 1 ms", suspensionDelay);
    checkArgument(balanceWindow.toMillis() > 0, "balanceWindow %s is below 1 ms", balanceWindow);
    checkArgument(checkpointBytes > 0, "checkpointBytes %s is not positive", checkpointBytes);
    checkArgument(
        retainedLogBytes >= checkpointBytes,
        "retainedLogBytes %s is below checkpointBytes %s",
        retainedLogBytes,
        checkpointBytes);
    checkArgument(
        outageLogBytes >= retainedLogBytes,
        "outageLogBytes %s is below retainedLogBytes %s",
        outageLogBytes,
        retainedLogBytes);
    checkArgument(logCacheBytes > 0, "logCacheBytes %s is not positive", logCacheBytes);
    checkArgument(
        catchUpBytesPerSecond > 0,
        "catchUpBytesPerSecond %s is not positive",
        catchUpBytesPerSecond);
    checkArgument(
        idleCopyBytesPerSecond >= catchUpBytesPerSecond,
        "idleCopyBytesPerSecond %s is below catchUpBytesPerSecond %s",
        idleCopyBytesPerSecond,
        catchUpBytesPerSecond);
  }

  public ReplicationSettings withSuspensionDelay(Duration suspensionDelay) {
    return new ReplicationSettings(
        failureTimeout,
        diskStallTimeout,
        suspensionDelay,
        balanceWindow,
        checkpointBytes,
        retainedLogBytes,
        outageLogBytes,
        logCacheBytes,
        catchUpBytesPerSecond,
        idleCopyBytesPerSecond);
  }

  public ReplicationSettings withBalanceWindow(Duration balanceWindow) {
    return new ReplicationSettings(
        failureTimeout,
        diskStallTimeout,
        suspensionDelay,
        balanceWindow,
        checkpointBytes,
        retainedLogBytes,
        outageLogBytes,
        logCacheBytes,
        catchUpBytesPerSecond,
        idleCopyBytesPerSecond);
  }

  /** Returns settings that retain no more log during an outage than otherwise. */
  public ReplicationSettings withLogLimits(
      long checkpointBytes, long retainedLogBytes, long logCacheBytes) {
    return withLogLimits(checkpointBytes, retainedLogBytes, retainedLogBytes, logCacheBytes);
  }

  public ReplicationSettings withLogLimits(
      long checkpointBytes, long retainedLogBytes, long outageLogBytes, long logCacheBytes) {
    return new ReplicationSettings(
        failureTimeout,
        diskStallTimeout,
        suspensionDelay,
        balanceWindow,
        checkpointBytes,
        retainedLogBytes,
        outageLogBytes,
        logCacheBytes,
        catchUpBytesPerSecond,
        idleCopyBytesPerSecond);
  }
}
