package io.epochstream.shard.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedSet;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.TailReports;
import io.epochstream.shard.state.TailedStream;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the streams that have a subscriber on this replica or on a follower. */
final class TailedStreamIndex {
  private static final long MAX_SNAPSHOT_AGE_MS = 60_000;
  private static final Comparator<TailedStream> ORDER =
      Comparator.comparingLong(TailedStream::hash).thenComparing(TailedStream::name);

  private final AppliedState state;
  private @Nullable Supplier<ImmutableSortedSet<TailedStream>> snapshot;
  private long snapshotTimeMs;

  interface Filter {
    boolean matchesStream(String name, long hash);
  }

  TailedStreamIndex(AppliedState state) {
    this.state = state;
  }

  /** Returns a filter that accepts the tailed streams, in constant time for each. */
  Filter createFilter() {
    List<TailReports.ReportContent> reports = listReports();
    return (name, hash) -> {
      for (TailReports.ReportContent report : reports) {
        if (report.hashes().contains(hash)) {
          return true;
        }
      }
      return state.subscriptions.containsStream(name);
    };
  }

  /**
   * Returns all tailed streams, or null if there are none. The later pages of a pass share the
   * snapshot of its first page. The supplier sorts, so call it off the loop.
   */
  @Nullable Supplier<ImmutableSortedSet<TailedStream>> findStreams(boolean isFirstPage) {
    long nowMs = state.context.getTickTimeMs();
    if (isFirstPage || snapshot == null || nowMs - snapshotTimeMs > MAX_SNAPSHOT_AGE_MS) {
      List<TailedStream> streams = state.subscriptions.listStreams();
      listReports().forEach(report -> streams.addAll(report.streams()));
      snapshot = sortLazily(streams);
      snapshotTimeMs = nowMs;
    }
    return snapshot;
  }

  /** Like {@link #findStreams}, for the streams that have been absent for {@code minIdleMs} now. */
  @Nullable Supplier<ImmutableSortedSet<TailedStream>> findAbsentStreams(long minIdleMs) {
    List<TailedStream> streams = state.subscriptions.listAbsentStreams();
    listReports().forEach(report -> streams.addAll(report.absentStreams()));
    long nowMs = state.clock.getTimeMs();
    streams.removeIf(stream -> Math.max(0, nowMs - stream.absentSinceMs()) < minIdleMs);
    return sortLazily(streams);
  }

  private List<TailReports.ReportContent> listReports() {
    return state.tailReports.listRecentReports(state.context.getTickTimeMs());
  }

  private static @Nullable Supplier<ImmutableSortedSet<TailedStream>> sortLazily(
      List<TailedStream> streams) {
    return streams.isEmpty()
        ? null
        : Suppliers.memoize(() -> ImmutableSortedSet.copyOf(ORDER, streams));
  }
}
