package io.epochstream.shard.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.epochstream.core.feed.FeedHistory;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.feed.FeedScan;
import io.epochstream.shard.schedule.ReadScheduler;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.store.FeedRows;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Answers feed queries from the applied state. The caller has made sure that it is linearizable.
 */
final class FeedQueryHandler {
  private static final int MAX_RUNNING_READS = 2;

  private static final Response LOST_HISTORY =
      new Response.Refused(
          ErrorCode.STREAM_REPLACED,
          "the feed cursor precedes a restore or a lossy rebuild, or belongs to another cluster");

  private final AppliedState state;
  private final KeyValueStore store;
  private final BlockingExecutor readExecutor;
  private final ReadScheduler reads = new ReadScheduler(MAX_RUNNING_READS);

  FeedQueryHandler(AppliedState state, BlockingExecutor readExecutor) {
    this.state = state;
    this.store = state.context.store;
    this.readExecutor = readExecutor;
  }

  void answerQuery(Query.FeedQuery query, Consumer<Response> callback) {
    int level = state.shard.getFeatureLevel();
    if (!Feature.COMMIT_FEED.isEnabledAt(level)) {
      callback.accept(FeatureGate.refuseFeature(Feature.COMMIT_FEED, level));
    } else if (query instanceof Query.ReadFeed read) {
      readEntries(read, callback);
    } else {
      describeFeed(callback);
    }
  }

  private void describeFeed(Consumer<Response> callback) {
    List<FeedSegment> segments = listSegments();
    long minTimeMs = state.clock.getTimeMs() - state.context.settings.feedRetentionMs();
    long writtenSequence = state.writer.getWrittenFeedSequence();
    long firstSequence = state.shard.getFeedHistory().firstSequence();
    queueRead(
        () -> FeedRows.findSequence(store, state.route.startHash(), minTimeMs, writtenSequence),
        sequence ->
            callback.accept(
                new Response.FeedDescribed(
                    state.route.endHash(), segments, Math.max(firstSequence, sequence))));
  }

  private void readEntries(Query.ReadFeed query, Consumer<Response> callback) {
    List<FeedSegment> segments = listSegments();
    FeedSegment log = segments.get(segments.size() - 1);
    long sequence = query.position().sequence();
    if (query.position().historyId() != log.historyId() || sequence > log.endSequence()) {
      callback.accept(LOST_HISTORY);
      return;
    }
    FeedSegment ancestor =
        segments.subList(0, segments.size() - 1).stream()
            .filter(segment -> sequence < segment.endSequence())
            .findFirst()
            .orElse(null);
    long endSequence = Math.min(query.endSequence(), log.endSequence());
    long endHash = state.route.endHash();
    if (ancestor != null || sequence == endSequence) {
      callback.accept(
          new Response.FeedEntries(endHash, ancestor, List.of(), sequence, log.endSequence()));
      return;
    }

    FeedScan scan = new FeedScan(query, endSequence, state.route);
    Runnable reply =
        () ->
            callback.accept(
                scan.getNextSequence() == sequence
                    ? refuseTrimmedPosition()
                    : new Response.FeedEntries(
                        endHash,
                        null,
                        scan.getEntries(),
                        scan.getNextSequence(),
                        log.endSequence()));
    if (sequence >= state.writer.getWrittenFeedSequence()) {
      state.writer.scanUnwrittenFeedEntries(sequence, scan);
      reply.run();
    } else {
      queueRead(
          Executors.callable(() -> FeedRows.scanEntries(store, log.hash(), sequence, scan), true),
          unused -> reply.run());
    }
  }

  private Response refuseTrimmedPosition() {
    return new Response.Refused(
        ErrorCode.OFFSET_TRIMMED,
        "the feed cursor is older than the feed's retention of %d ms"
            .formatted(state.context.settings.feedRetentionMs()));
  }

  private List<FeedSegment> listSegments() {
    FeedHistory history = state.shard.getFeedHistory();
    List<FeedSegment> segments = new ArrayList<>();
    for (FeedHistory.Ancestor ancestor : history.ancestors()) {
      segments.add(
          new FeedSegment(
              ancestor.hash(),
              computeHistoryId(ancestor.lossId()),
              ancestor.firstSequence(),
              ancestor.endSequence()));
    }
    segments.add(
        new FeedSegment(
            history.hash(),
            computeHistoryId(state.shard.getDataLoss().lastSkippedIncarnation()),
            history.firstSequence(),
            state.shard.getNextFeedSequence()));
    return segments;
  }

  /** A loss id is random. Cursors contain the result, so the function must not change. */
  private int computeHistoryId(long lossId) {
    return Hashing.murmur3_32_fixed()
        .newHasher()
        .putString(state.context.getClusterId(), UTF_8)
        .putLong(lossId)
        .hash()
        .asInt();
  }

  private <T> void queueRead(Callable<T> read, Consumer<T> callback) {
    reads.queueRead(
        () -> {
          reads.acquireSlot();
          readExecutor.submit(read, result -> reads.releaseSlot(() -> callback.accept(result)));
        });
  }
}
