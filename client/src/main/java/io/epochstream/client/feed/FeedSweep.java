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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the entries of one page from the ranges of a cursor, which it does not change. */
final class FeedSweep {
  private static final int MIN_SLOT_COUNT = 32;

  /** A larger cursor gets more slots, so that a sweep takes at most this many round trips. */
  private static final int MAX_RANGES_PER_SLOT = 32;

  /**
   * A page with entries waits for its next new range this much longer than it has waited for its
   * first entries. An unavailable shard then blocks no page, and a slow cluster starves no shard.
   */
  private static final long PARTIAL_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** This long after its latest new range, a page starts no query even if it is empty. */
  private static final long EMPTY_PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this time, further new ranges do not extend a page. */
  private static final long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(4);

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
    final long startHash;
    final int limit;
    final long acquiredNanos = loop.nanoTime();

    Slot(long startHash, int limit) {
      this.startHash = startHash;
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

  /** Also has the older queries. */
  private final Set<Slot> runningSlots = new LinkedHashSet<>();

  private final Set<Long> answeredStartHashes = new HashSet<>();
  private final long startNanos;
  private final long firstHash;
  private final int slotCount;
  private final int firstQueryLimit;

  /** The limit for a range that has answered with more entries to follow. */
  private final int laterQueryLimit;

  private Cancellable timer = () -> {};
  private @Nullable Cancellable slotTimer;

  /** The start of the first range whose entries the page had no room for. */
  private @Nullable Long truncatedHash;

  private Response.@Nullable Refused outage;
  private long resumeHash;
  private int entryCount;
  private int reservedCount;

  /** When a range last answered for the first time. */
  private long progressNanos;

  /** How long a page with entries waits after {@link #progressNanos}. */
  private long partialWaitNanos;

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
    slotCount = Math.max(MIN_SLOT_COUNT, positions.size() / MAX_RANGES_PER_SLOT);
    firstQueryLimit = Math.max(1, request.limit() / Math.min(slotCount, positions.size()));
    laterQueryLimit = Math.max(firstQueryLimit, request.limit() / MIN_SLOT_COUNT);
    firstHash = positions.get(0).startHash();
    startNanos = loop.nanoTime();
    progressNanos = startNanos;
  }

  /** Starts the sweep, and continues it after each response. */
  void startQueries() {
    while (!finished
        && !queuedPositions.isEmpty()
        && truncatedHash == null
        && slots.size() < slotCount
        && countUnreservedEntries() > 0
        && loop.nanoTime() - progressNanos < EMPTY_PAGE_NANOS) {
      FeedPosition position = queuedPositions.remove();
      int queryLimit =
          answeredStartHashes.contains(position.startHash()) ? laterQueryLimit : firstQueryLimit;
      Slot slot = new Slot(position.startHash(), Math.min(queryLimit, countUnreservedEntries()));
      slots.add(slot);
      runningSlots.add(slot);
      reservedCount += slot.limit;
      resumeHash = position.endHash();
      readOwner(position, slot);
    }
    if (runningSlots.isEmpty()) {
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
    long elapsedNanos = loop.nanoTime() - startNanos;
    if (answeredStartHashes.add(next.startHash()) && elapsedNanos < MAX_EXTENSION_NANOS) {
      progressNanos = loop.nanoTime();
    }
    if (entryCount == 0 && !step.entries().isEmpty()) {
      partialWaitNanos = elapsedNanos + PARTIAL_PAGE_NANOS;
      timer = loop.schedule(partialWaitNanos, this::finishPageIfStalled);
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
    runningSlots.remove(slot);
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

  private void finishPageIfStalled() {
    long remainingNanos = progressNanos + partialWaitNanos - loop.nanoTime();
    if (remainingNanos > 0) {
      timer = loop.schedule(remainingNanos, this::finishPageIfStalled);
    } else {
      finishPage();
    }
  }

  /** A range that was too slow for this page comes first, unless another was not asked at all. */
  private long selectResumeHash() {
    if (truncatedHash != null) {
      return truncatedHash;
    }
    return queuedPositions.isEmpty() && !runningSlots.isEmpty()
        ? runningSlots.iterator().next().startHash
        : resumeHash;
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
              selectResumeHash(),
              outage == null
                  && truncatedHash == null
                  && runningSlots.isEmpty()
                  && queuedPositions.isEmpty()));
    }
  }
}
