package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the successor of a stream postpones its due removal. It changes nothing.
 *
 * <p>A later fork copies from a superseded stream, so neither the retention nor a TTL deletes that
 * before its successor. Writers and resolvers follow the {@code next} of a tombstone, so that is
 * purged only once no workflow can need it. See journal/bugs/retention-before-second-reset.md.
 */
final class ForkRetention {
  /** Bounds the log entries of a stream whose successor is itself overdue. */
  private static final long MIN_RECHECK_INTERVAL_MS = TimeUnit.SECONDS.toMillis(1);

  /** Bounds how long a stream outlives a successor that a request has deleted. */
  private static final long MAX_RECHECK_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);

  /** Bounds the loads of one maintenance. */
  private static final int MAX_DELETED_SUCCESSORS = 16;

  private final ShardState shard;

  ForkRetention(ShardState shard) {
    this.shard = shard;
  }

  /**
   * Returns whether {@code streams} has the successors that {@link #findPostponement} needs.
   * Otherwise a load has started.
   */
  static boolean loadStreams(StreamState stream, StreamLookup streams) {
    return !hasRelatedSuccessor(stream) || findSuccessor(stream, streams) != null;
  }

  /**
   * Returns null if the due maintenance may remove {@code stream}. For a tombstone, {@code streams}
   * must also have the conversation and the alias.
   */
  StreamUpdate.@Nullable Postpone findPostponement(StreamState stream, StreamLookup streams) {
    if (stream.getNext() == null || shard.mayLackCommits(stream)) {
      return null;
    }
    long nowMs = shard.getTimeMs();
    if (!stream.exists()) {
      long graceMs = Math.max(1, shard.getSettings().tombstoneGraceMs());
      return isTombstoneNeeded(stream, streams)
          ? new StreamUpdate.Postpone(stream.getName(), LongMath.saturatedAdd(nowMs, graceMs))
          : null;
    }
    if (!hasRelatedSuccessor(stream)) {
      return null;
    }
    StreamState successor = requireNonNull(findSuccessor(stream, streams));
    if (!successor.exists() && !(successor.isUnused() && mayAwaitSeed(stream))) {
      return null;
    }
    // A successor that ends now is deleted after the retention.
    long retentionMs = shard.getSettings().retentionAfterCloseMs();
    long intervalMs =
        Math.min(
            Math.min(successor.getNextDeadlineMs() - nowMs, MAX_RECHECK_INTERVAL_MS),
            retentionMs == Expiry.UNSET ? Long.MAX_VALUE : retentionMs);
    return new StreamUpdate.Postpone(
        stream.getName(), nowMs + Math.max(intervalMs, MIN_RECHECK_INTERVAL_MS));
  }

  /** Within the grace period, an unused successor cannot be a purged one. */
  private boolean mayAwaitSeed(StreamState stream) {
    StreamHeader.Closure closure = stream.header.closure;
    return closure != null
        && closure.reason().equals(StreamInfo.REASON_SUPERSEDED)
        && shard.getTimeMs() - closure.closedAtMs() < shard.getSettings().tombstoneGraceMs();
  }

  private static boolean isTombstoneNeeded(StreamState tombstone, StreamLookup streams) {
    // A redirect's target under another name may be on another shard.
    if (tombstone.isRedirected()
        && (!hasRelatedSuccessor(tombstone)
            || !requireNonNull(findSuccessor(tombstone, streams)).isUnused())) {
      return true;
    }
    // The surviving children of a running fork still name a superseded generation.
    String aliasName =
        streams.getStream(StreamNames.getConversation(tombstone.getName())).findAliasName();
    StreamState alias = aliasName == null ? null : streams.getStream(aliasName);
    return alias != null
        && alias.exists()
        && (alias.getNext() != null
            || (!alias.isClosed()
                && (alias.header.lineage.origin() == Lineage.Origin.SEED
                    || alias.isContinuation())));
  }

  private static boolean hasRelatedSuccessor(StreamState stream) {
    String next = stream.getNext();
    return next != null
        && StreamNames.getPlainName(next).equals(StreamNames.getPlainName(stream.getName()));
  }

  /** Returns the first existing successor, or else the last one. It is null while one loads. */
  private static @Nullable StreamState findSuccessor(StreamState stream, StreamLookup streams) {
    StreamState successor = stream;
    for (int deletedCount = 0; deletedCount <= MAX_DELETED_SUCCESSORS; deletedCount++) {
      successor = streams.findStream(requireNonNull(successor.getNext()));
      if (successor == null || successor.exists() || !hasRelatedSuccessor(successor)) {
        break;
      }
    }
    return successor;
  }
}
