package io.epochstream.client.feed;

import com.google.common.collect.Range;
import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.wire.FeedCodec;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

  /**
   * While a page is empty, a query gives up its slot and its share of the limit after this time, so
   * that unavailable shards cannot hold them all.
   */
  private static final long SLOT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The entries that advance a range to {@code next}. */
  record Step(List<SequencedFeedEntry> entries, FeedPosition next) {
    Range<Long> getHashes() {
      return Range.closedOpen(next.startHash(), next.endHash());
    }

    /** Returns the step that ends after at most {@code count} entries. */
    Step truncateEntries(int count) {
      return count >= entries.size()
          ? this
          : new Step(entries.subList(0, count), next.withSequence(entries.get(count).sequence()));
    }
  }

  /**
   * @param steps those of one range are in order
   * @param resumeHash where the next page should start
   */
  record Result(List<Step> steps, long resumeHash, boolean upToDate) {}

  /** One range's running query. Compared by identity. */
  private final class Slot {
    final int limit;
    final long acquiredNanos = loop.nanoTime();

    Slot(int limit) {
      this.limit = limit;
    }
  }

  private final EventLoop loop;
  private final FeedReader.Sender sender;
  private final PageBudget budget;
  private final FeedRequest request;
  private final Consumer<Result> callback;
  private final Consumer<Response.Refused> failureHandler;
  private final ArrayDeque<FeedPosition> queuedPositions;
  private final List<Step> steps = new ArrayList<>();

  /** The running queries that are younger than {@link #SLOT_TIMEOUT_NANOS}, oldest first. */
  private final Set<Slot> slots = new LinkedHashSet<>();

  private final long startNanos;
  private final long firstHash;
  private final int queryLimit;
  private Cancellable timer = () -> {};
  private @Nullable Cancellable slotTimer;

  /** The start of the first range whose entries the page had no room for. */
  private @Nullable Long truncatedHash;

  private Response.@Nullable Refused outage;
  private long resumeHash;
  private int entryCount;
  private int reservedCount;
  private int runningCount;
  private boolean finished;

  FeedSweep(
      EventLoop loop,
      FeedReader.Sender sender,
      PageBudget budget,
      FeedRequest request,
      List<FeedPosition> positions,
      Consumer<Result> callback,
      Consumer<Response.Refused> failureHandler) {
    this.loop = loop;
    this.sender = sender;
    this.budget = budget;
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
        && truncatedHash == null
        && slots.size() < MAX_RUNNING_QUERIES
        && countUnreservedEntries() > 0
        && loop.nanoTime() - startNanos < EMPTY_PAGE_NANOS) {
      Slot slot = new Slot(Math.min(queryLimit, countUnreservedEntries()));
      slots.add(slot);
      runningCount++;
      reservedCount += slot.limit;
      FeedPosition position = queuedPositions.remove();
      resumeHash = position.endHash();
      readOwner(position, slot);
    }
    if (runningCount == 0) {
      finishPage();
    } else if (!finished
        && slotTimer == null
        && entryCount == 0
        && !slots.isEmpty()
        && !queuedPositions.isEmpty()) {
      slotTimer =
          loop.schedule(
              slots.iterator().next().acquiredNanos + SLOT_TIMEOUT_NANOS - loop.nanoTime(),
              this::releaseOldSlots);
    }
  }

  private int countUnreservedEntries() {
    return request.limit()
        - (entryCount == 0
            ? slots.stream().mapToInt(slot -> slot.limit).sum()
            : entryCount + reservedCount);
  }

  private void releaseOldSlots() {
    slotTimer = null;
    slots.removeIf(slot -> loop.nanoTime() - slot.acquiredNanos >= SLOT_TIMEOUT_NANOS);
    startQueries();
  }

  private void readOwner(FeedPosition requested, Slot slot) {
    sendQuery(
        new Query.ReadFeed(
            requested.startHash(), request.prefix(), requested, Long.MAX_VALUE, slot.limit),
        slot,
        page -> {
          FeedPosition position = requested;
          if (page.endHash() < requested.endHash()) {
            // The shard has split, and both halves continue from the same sequence.
            position = requested.withRange(requested.startHash(), page.endHash());
            queuedPositions.addFirst(requested.withRange(page.endHash(), requested.endHash()));
          }
          if (page.ancestor() != null) {
            readAncestor(position, page.ancestor(), slot);
          } else {
            addStep(
                page.entries(),
                position.withSequence(page.nextSequence()),
                page.nextSequence() < page.logEndSequence(),
                slot);
          }
        });
  }

  private void readAncestor(FeedPosition position, FeedSegment segment, Slot slot) {
    FeedPosition ancestorPosition =
        new FeedPosition(
            position.startHash(), position.endHash(), segment.historyId(), position.sequence());
    sendQuery(
        new Query.ReadFeed(
            segment.hash(), request.prefix(), ancestorPosition, segment.endSequence(), slot.limit),
        slot,
        page -> {
          // A rebuild's source may have applied entries after the split, none of them in this
          // range.
          long sequence =
              page.nextSequence() == page.logEndSequence()
                  ? segment.endSequence()
                  : page.nextSequence();
          addStep(page.entries(), position.withSequence(sequence), /* hasMore= */ true, slot);
        });
  }

  private void addStep(
      List<SequencedFeedEntry> entries, FeedPosition next, boolean hasMore, Slot slot) {
    Step step = new Step(entries, next).truncateEntries(request.limit() - entryCount);
    if (!entries.isEmpty()
        && !budget.tryReserveBytes(
            entries.stream().mapToLong(entry -> FeedCodec.estimateBytes(entry.entry())).sum())) {
      outage = ResponseSize.BUFFERS_FULL;
      step = step.truncateEntries(0);
    }
    steps.add(step);
    if (entryCount == 0 && !step.entries().isEmpty()) {
      timer = loop.schedule(loop.nanoTime() - startNanos + PARTIAL_PAGE_NANOS, this::finishPage);
    }
    entryCount += step.entries().size();
    if (step.entries().size() < entries.size()) {
      truncatedHash = Objects.requireNonNullElse(truncatedHash, next.startHash());
    } else if (hasMore) {
      queuedPositions.add(next);
    }
    finishQuery(slot);
  }

  private void sendQuery(
      Query.ReadFeed query, Slot slot, Consumer<Response.FeedEntries> onSuccess) {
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
            finishQuery(slot);
          } else {
            stopSweep();
            failureHandler.accept(refusal);
          }
        });
  }

  private void finishQuery(Slot slot) {
    slots.remove(slot);
    runningCount--;
    reservedCount -= slot.limit;
    startQueries();
  }

  private void stopSweep() {
    finished = true;
    timer.cancel();
    if (slotTimer != null) {
      slotTimer.cancel();
    }
  }

  private void finishPage() {
    if (finished) {
      return;
    }
    stopSweep();
    // A refusal has no cursor, so the next page would not reach the queued ranges either.
    if (outage != null && entryCount == 0 && (queuedPositions.isEmpty() || truncatedHash != null)) {
      failureHandler.accept(outage);
    } else {
      // In the cursor's order, so that a page which is cut short does not favor the fastest shards.
      steps.sort(
          Comparator.comparingLong(
              step -> Math.floorMod(step.next().startHash() - firstHash, StreamHash.END)));
      callback.accept(
          new Result(
              steps,
              Objects.requireNonNullElse(truncatedHash, resumeHash),
              outage == null
                  && truncatedHash == null
                  && runningCount == 0
                  && queuedPositions.isEmpty()));
    }
  }
}
