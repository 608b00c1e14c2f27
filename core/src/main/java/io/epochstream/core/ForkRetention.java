package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the successor of a stream postpones its due removal. It changes nothing.
 *
 * <p>A later fork copies from a superseded stream, so neither the retention nor a TTL deletes that
 * before its successor. Writers and resolvers follow the {@code next} of a tombstone, so that is
 * purged only once no workflow can need it. See journal/bugs/retention-before-second-reset.md.
 */
public final class ForkRetention {
  /** Bounds the log entries of a stream whose successor is itself overdue. */
  private static final long MIN_RECHECK_INTERVAL_MS = TimeUnit.SECONDS.toMillis(1);

  /** Bounds how long a stream outlives a successor that a request has deleted. */
  private static final long MAX_RECHECK_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);

  private final ShardState shard;

  ForkRetention(ShardState shard) {
    this.shard = shard;
  }

  /**
   * Returns whether {@code streams} has the successors that {@link #findPostponement} needs.
   * Otherwise a load has started.
   */
  static boolean loadStreams(StreamState stream, StreamLookup streams) {
    if (isCurrentSide(stream)) {
      return streams.findStream(getMainGeneration(stream)) != null;
    }
    return (stream.exists() ? findWholeChain(stream, streams) : findChain(stream, streams)) != null;
  }

  /**
   * Returns null if the due maintenance may remove {@code stream}. For a tombstone, {@code streams}
   * must also have the conversation and the alias.
   */
  StreamUpdate.@Nullable Postpone findPostponement(StreamState stream, StreamLookup streams) {
    if (shard.mayLackCommits(stream)) {
      return null;
    }
    if (isCurrentSide(stream)) {
      StreamState main = streams.getStream(getMainGeneration(stream));
      return main.exists() && main.isSeeded() ? postponeUntilDeadline(stream, main) : null;
    }
    if (stream.getNext() == null) {
      return null;
    }
    long nowMs = shard.getTimeMs();
    if (!stream.exists()) {
      long graceMs = Math.max(1, shard.getSettings().tombstoneGraceMs());
      return isTombstoneNeeded(stream, streams)
          ? new StreamUpdate.Postpone(stream.getName(), LongMath.saturatedAdd(nowMs, graceMs))
          : null;
    }
    if (!SuccessorChain.hasSuccessor(stream) || isExecutionDeleted(stream, streams)) {
      return null;
    }
    List<StreamState> chain = requireNonNull(findChain(stream, streams));
    StreamState successor = chain.get(chain.size() - 1);
    if (!successor.exists()
        && !awaitsSeed(
            chain.get(chain.size() - 2),
            successor,
            nowMs,
            shard.getSettings().tombstoneGraceMs())) {
      return null;
    }
    return postponeUntilDeadline(stream, successor);
  }

  /** Returns whether {@code stream} has the output of children that a later fork may inherit. */
  private static boolean isCurrentSide(StreamState stream) {
    return stream.exists()
        && stream.getNext() == null
        && StreamNames.isSideGeneration(stream.getName())
        // Any other deadline is that of an attempt.
        && (stream.hasEnded() || stream.hasTtl());
  }

  private static String getMainGeneration(StreamState side) {
    String name = side.getName();
    return name.substring(0, name.length() - StreamNames.getSideGeneration("").length());
  }

  private StreamUpdate.Postpone postponeUntilDeadline(StreamState stream, StreamState successor) {
    long nowMs = shard.getTimeMs();
    // A successor that ends now is deleted after the retention.
    long retentionMs = shard.getSettings().retentionAfterCloseMs();
    long intervalMs =
        Math.min(
            Math.min(successor.getNextDeadlineMs() - nowMs, MAX_RECHECK_INTERVAL_MS),
            retentionMs == Expiry.UNSET ? Long.MAX_VALUE : retentionMs);
    return new StreamUpdate.Postpone(
        stream.getName(), nowMs + Math.max(intervalMs, MIN_RECHECK_INTERVAL_MS));
  }

  /**
   * Returns whether the last generation of the chain of {@code stream} is deleted, so that the
   * others need not wait for each other. If the chain exceeds the loaded streams, its deleted end
   * must include half of them, which a delete of single generations does not resemble.
   */
  private boolean isExecutionDeleted(StreamState stream, StreamLookup streams) {
    List<StreamState> chain = requireNonNull(findWholeChain(stream, streams));
    StreamState last = chain.get(chain.size() - 1);
    if (SuccessorChain.hasSuccessor(last)) {
      return chain.stream().skip(chain.size() / 2).noneMatch(StreamState::exists);
    }
    StreamState previous = chain.get(chain.size() - 2);
    long graceMs = shard.getSettings().tombstoneGraceMs();
    return last.isUnused()
        ? !previous.exists() && !awaitsSeed(previous, last, shard.getTimeMs(), graceMs)
        : !last.exists();
  }

  /**
   * Returns whether a seed may be about to create {@code successor}. Within {@code graceMs} of the
   * supersede, an unused successor cannot be a purged one.
   */
  public static boolean awaitsSeed(
      StreamState predecessor, StreamState successor, long nowMs, long graceMs) {
    // A placeholder and a row of an earlier release have only the time of their last write.
    long supersededAtMs =
        Math.max(predecessor.header.lineage.supersededAtMs(), predecessor.lastWriteMs);
    return successor.isUnused()
        && !predecessor.hasContinuation()
        && !predecessor.isRedirected()
        && nowMs - supersededAtMs < graceMs;
  }

  private static boolean isTombstoneNeeded(StreamState tombstone, StreamLookup streams) {
    // A redirect's target under another name may be on another shard.
    List<StreamState> chain = requireNonNull(findChain(tombstone, streams));
    if (tombstone.isRedirected()
        && (chain.size() == 1 || !chain.get(chain.size() - 1).isUnused())) {
      return true;
    }
    // The conversation finds the copies of its records through it.
    if (tombstone.wasInConversation() && chain.get(chain.size() - 1).isInConversation()) {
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

  private static @Nullable List<StreamState> findWholeChain(
      StreamState stream, StreamLookup streams) {
    return SuccessorChain.findChain(stream, streams, successor -> false);
  }

  /** The chain ends with the first existing successor. It is null while one loads. */
  private static @Nullable List<StreamState> findChain(StreamState stream, StreamLookup streams) {
    return SuccessorChain.findChain(stream, streams, StreamState::exists);
  }
}
