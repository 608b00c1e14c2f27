package io.epochstream.client.feed;

import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the entries of one page from the ranges of a cursor, which it does not change. */
final class FeedSweep {
  private static final int MAX_RUNNING_QUERIES = 32;

  /**
   * After its first entries, a page waits this much longer for the other shards than it has waited
   * for those. An unavailable shard then blocks no page, and a slow cluster starves no shard.
   */
  private static final long PARTIAL_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this time, a page starts no query even if its prefix has matched nothing. */
  private static final long EMPTY_PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The entries that advance a range to {@code next}. */
  record Step(List<SequencedFeedEntry> entries, FeedPosition next) {}

  /**
   * @param steps those of one range are in order
   * @param resumeHash where the next page should start
   */
  record Result(List<Step> steps, long resumeHash, boolean upToDate) {}

  private final EventLoop loop;
  private final FeedReader.Sender sender;
  private final FeedRequest request;
  private final Consumer<Result> callback;
  private final Consumer<Response.Refused> failureHandler;
  private final ArrayDeque<FeedPosition> queuedPositions;
  private final List<Step> steps = new ArrayList<>();
  private final long startNanos;
  private final long firstHash;
  private final int queryLimit;
  private Cancellable timer = () -> {};
  private Response.@Nullable Refused outage;
  private long resumeHash;
  private int entryCount;
  private int reservedCount;
  private int runningCount;
  private boolean finished;

  FeedSweep(
      EventLoop loop,
      FeedReader.Sender sender,
      FeedRequest request,
      List<FeedPosition> positions,
      Consumer<Result> callback,
      Consumer<Response.Refused> failureHandler) {
    this.loop = loop;
    this.sender = sender;
    this.request = request;
    this.callback = callback;
    this.failureHandler = failureHandler;
    queuedPositions = new ArrayDeque<>(positions);
    queryLimit = Math.max(1, request.limit() / Math.min(MAX_RUNNING_QUERIES, positions.size()));
    firstHash = positions.get(0).startHash();
    startNanos = loop.nanoTime();
  }

  /** Starts the sweep, and continues it after each response. */
  void startQueries() {
    while (!finished
        && !queuedPositions.isEmpty()
        && runningCount < MAX_RUNNING_QUERIES
        && entryCount + reservedCount < request.limit()
        && loop.nanoTime() - startNanos < EMPTY_PAGE_NANOS) {
      int limit = Math.min(queryLimit, request.limit() - entryCount - reservedCount);
      runningCount++;
      reservedCount += limit;
      FeedPosition position = queuedPositions.remove();
      resumeHash = position.endHash();
      readOwner(position, limit);
    }
    if (runningCount == 0) {
      finishPage();
    }
  }

  private void readOwner(FeedPosition requested, int limit) {
    sendQuery(
        new Query.ReadFeed(
            requested.startHash(), request.prefix(), requested, Long.MAX_VALUE, limit),
        page -> {
          FeedPosition position = requested;
          if (page.endHash() < requested.endHash()) {
            // The shard has split, and both halves continue from the same sequence.
            position = requested.withRange(requested.startHash(), page.endHash());
            queuedPositions.addFirst(requested.withRange(page.endHash(), requested.endHash()));
          }
          if (page.ancestor() != null) {
            readAncestor(position, page.ancestor(), limit);
          } else {
            addStep(
                page.entries(),
                position.withSequence(page.nextSequence()),
                page.nextSequence() < page.logEndSequence(),
                limit);
          }
        });
  }

  private void readAncestor(FeedPosition position, FeedSegment segment, int limit) {
    FeedPosition ancestorPosition =
        new FeedPosition(
            position.startHash(), position.endHash(), segment.historyId(), position.sequence());
    sendQuery(
        new Query.ReadFeed(
            segment.hash(), request.prefix(), ancestorPosition, segment.endSequence(), limit),
        page -> {
          // A rebuild's source may have applied entries after the split, none of them in this
          // range.
          long sequence =
              page.nextSequence() == page.logEndSequence()
                  ? segment.endSequence()
                  : page.nextSequence();
          addStep(page.entries(), position.withSequence(sequence), /* hasMore= */ true, limit);
        });
  }

  private void addStep(
      List<SequencedFeedEntry> entries, FeedPosition next, boolean hasMore, int limit) {
    steps.add(new Step(entries, next));
    if (entryCount == 0 && !entries.isEmpty()) {
      timer = loop.schedule(loop.nanoTime() - startNanos + PARTIAL_PAGE_NANOS, this::finishPage);
    }
    entryCount += entries.size();
    if (hasMore) {
      queuedPositions.add(next);
    }
    finishQuery(limit);
  }

  private void sendQuery(Query.ReadFeed query, Consumer<Response.FeedEntries> onSuccess) {
    sender.send(
        query,
        response -> {
          if (finished) {
            return;
          }
          if (!(response instanceof Response.Refused refusal)) {
            onSuccess.accept((Response.FeedEntries) response);
          } else if (refusal.code().isRetryable()) {
            outage = refusal;
            finishQuery(query.limit());
          } else {
            finished = true;
            timer.cancel();
            failureHandler.accept(refusal);
          }
        });
  }

  private void finishQuery(int limit) {
    runningCount--;
    reservedCount -= limit;
    startQueries();
  }

  private void finishPage() {
    if (finished) {
      return;
    }
    finished = true;
    timer.cancel();
    if (outage != null && entryCount == 0) {
      failureHandler.accept(outage);
    } else {
      // In the cursor's order, so that a page which is cut short does not favor the fastest shards.
      steps.sort(
          Comparator.comparingLong(
              step -> Math.floorMod(step.next().startHash() - firstHash, StreamHash.END)));
      callback.accept(
          new Result(
              steps, resumeHash, outage == null && runningCount == 0 && queuedPositions.isEmpty()));
    }
  }
}
