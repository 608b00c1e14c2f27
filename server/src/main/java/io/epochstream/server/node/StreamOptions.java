package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.node.OptionRanges.checkAtLeast;

import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.netty.FramedConnection;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The limits and timeouts of streams. A shard follows those of its current leader. */
final class StreamOptions {
  @Option(names = "--max-name-bytes", description = "Limit on a stream or producer name.")
  int maxNameBytes = Limits.DEFAULT.maxNameBytes();

  @Option(names = "--max-record-bytes", description = "Limit on a record.")
  int maxRecordBytes = Limits.DEFAULT.maxRecordBytes();

  @Option(names = "--max-request-bytes", description = "Limit on a request.")
  int maxRequestBytes = Limits.DEFAULT.maxRequestBytes();

  @Option(names = "--max-staged-bytes", description = "Limit on the records of one attempt.")
  long maxStagedBytes = Limits.DEFAULT.maxStagedBytesPerAttempt();

  @Option(
      names = "--max-concurrent-tasks",
      description = "Limit on the concurrent tasks of a producer.")
  int maxConcurrentTasks = Limits.DEFAULT.maxConcurrentTasks();

  @Option(
      names = "--max-prepared-attempts",
      description = "Limit on the prepared attempts of a task.")
  int maxPreparedAttempts = Limits.DEFAULT.maxPreparedAttemptsPerTask();

  @Option(
      names = "--max-active-producers",
      description = "Limit on a stream's producers with an undecided attempt.")
  int maxActiveProducers = Limits.DEFAULT.maxActiveProducers();

  @Option(
      names = "--max-streams-per-connection",
      description =
          "Limit on the streams of one GET /v1/events. A POST may have ten times as many.")
  int maxStreamsPerConnection = Limits.DEFAULT.maxStreamsPerEventsConnection();

  @Option(
      names = "--attempt-timeout-ms",
      description = "How long an attempt may stay unprepared if its open gives no timeout.")
  long attemptTimeoutMs = ShardSettings.DEFAULT.defaultAttemptTimeoutMs();

  @Option(
      names = "--retention-ms",
      description =
          "How long a stream is kept after its end marker. -1 keeps it until it is deleted.")
  long retentionMs = ShardSettings.DEFAULT.retentionAfterCloseMs();

  @Option(
      names = "--retention-policy",
      paramLabel = "POLICY",
      split = RetentionPolicy.SEPARATOR,
      splitSynopsisLabel = ",",
      description =
          RetentionPolicy.SYNTAX
              + ", such as age=30d:size=1GiB:prefix=chat/. Also deletes and trims stored streams; see 'retention preview'. Repeatable.")
  List<String> retentionPolicies = new ArrayList<>();

  @Option(
      names = "--feed-retention-ms",
      description = "How long the feed of commits keeps an entry. An older cursor gets 410.")
  long feedRetentionMs = ReplicaSettings.DEFAULT.feedRetentionMs();

  @Option(
      names = "--clock-skew-ms",
      description = "How far a workflow engine's clock may be ahead of the cluster's.")
  long clockSkewMs = ShardSettings.DEFAULT.clockSkewMarginMs();

  @Option(
      names = "--tombstone-grace-ms",
      description = "Age at which a deleted stream's tombstone folds into the purge horizon.")
  long tombstoneGraceMs = ShardSettings.DEFAULT.tombstoneGraceMs();

  @Option(
      names = "--max-clock-error-ms",
      description =
          "How far ahead the nodes' clocks can be, which bounds the delay of fixed expiries after downtime. -1 assumes no bound.")
  long maxClockErrorMs = ShardSettings.DEFAULT.maxClockErrorMs();

  void checkValues() {
    var unused = RetentionPolicy.parsePolicies(retentionPolicies);
    checkAtLeast("--max-name-bytes", maxNameBytes, 1);
    checkAtLeast("--max-record-bytes", maxRecordBytes, 1);
    checkAtLeast("--max-request-bytes", maxRequestBytes, WireProtocol.MAX_MERGED_BYTES);
    checkAtLeast("--max-staged-bytes", maxStagedBytes, 1);
    checkAtLeast("--max-concurrent-tasks", maxConcurrentTasks, 1);
    checkAtLeast("--max-prepared-attempts", maxPreparedAttempts, 1);
    checkAtLeast("--max-active-producers", maxActiveProducers, 1);
    checkAtLeast("--max-streams-per-connection", maxStreamsPerConnection, 1);
    checkAtLeast("--attempt-timeout-ms", attemptTimeoutMs, 1);
    checkAtLeast("--retention-ms", retentionMs, Expiry.UNSET);
    checkAtLeast("--feed-retention-ms", feedRetentionMs, 1000);
    checkAtLeast("--clock-skew-ms", clockSkewMs, 0);
    checkAtLeast("--tombstone-grace-ms", tombstoneGraceMs, 0);
    checkAtLeast("--max-clock-error-ms", maxClockErrorMs, Expiry.UNSET);
  }

  Limits createLimits() {
    checkArgument(
        maxRecordBytes <= maxRequestBytes
            && maxRequestBytes <= FramedConnection.MAX_FRAME_BYTES / 2,
        "--max-request-bytes is %s, but must be between --max-record-bytes, %s, and %s",
        maxRequestBytes,
        maxRecordBytes,
        FramedConnection.MAX_FRAME_BYTES / 2);
    return new Limits(
        maxNameBytes,
        maxRecordBytes,
        maxRequestBytes,
        maxStagedBytes,
        maxConcurrentTasks,
        maxPreparedAttempts,
        maxActiveProducers,
        maxStreamsPerConnection);
  }

  ShardSettings createShardSettings() {
    return new ShardSettings(
        createLimits(),
        attemptTimeoutMs,
        retentionMs,
        clockSkewMs,
        tombstoneGraceMs,
        ShardSettings.DEFAULT.maxFutureStartMs(),
        maxClockErrorMs);
  }
}
