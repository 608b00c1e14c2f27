package io.epochstream.resolver;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Walks a paged listing again and again, and processes each page's items concurrently. It skips a
 * part of the hash space whose listing fails or is late, so that an unavailable shard does not
 * block the shards behind it. The next pass covers whatever was skipped. Nor does it wait for a
 * late item, unless too many are running.
 *
 * <p>A page never spans two shards. A pass therefore divides the hash space into ranges, by the
 * number of shards and the response times in the previous pass, and walks them concurrently.
 */
final class PeriodicScan<T> {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicScan.class);
  private static final long LIST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long ITEM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SKIPPED_HASHES = StreamHash.END / 16;
  private static final int SHARDS_PER_RANGE = 1024;
  private static final long LIST_NANOS_PER_RANGE = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_RANGE_COUNT = 64;
  private static final int MAX_LATE_ITEMS = 1024;

  record Page<T>(List<T> items, @Nullable ScanCursor next) {
    boolean endsShard() {
      return next == null || next.position().isEmpty();
    }
  }

  private final EventLoop loop;
  private final Range<Long> hashes;
  private final LongFunction<OptionalLong> shardEndFinder;
  private final Executor pageExecutor;
  private final Function<ScanCursor, CompletableFuture<Page<T>>> lister;
  private final Function<T, CompletableFuture<Boolean>> processor;
  private final Function<Page<T>, Duration> pageInterval;
  private final Duration passInterval;
  private final BooleanSupplier stopCondition;
  private int shardCount;
  private int previousShardCount;
  private int runningRangeCount;
  private int runningItemCount;
  private long listNanos;

  /**
   * The futures of {@code lister} and {@code processor} must complete on {@code loop}. {@code
   * pageInterval} returns the pause after a page, which bounds the rate of the whole pass.
   *
   * @param hashes the half-open range to walk. Its last page may have items beyond it
   * @param shardEndFinder returns the exclusive end of the shard that contains a hash, if known
   * @param pageExecutor starts each page on {@code loop}, possibly after a delay
   */
  PeriodicScan(
      EventLoop loop,
      Range<Long> hashes,
      LongFunction<OptionalLong> shardEndFinder,
      Executor pageExecutor,
      Function<ScanCursor, CompletableFuture<Page<T>>> lister,
      Function<T, CompletableFuture<Boolean>> processor,
      Function<Page<T>, Duration> pageInterval,
      Duration passInterval,
      BooleanSupplier stopCondition) {
    this.loop = loop;
    this.hashes = hashes;
    this.shardEndFinder = shardEndFinder;
    this.pageExecutor = pageExecutor;
    this.lister = lister;
    this.processor = processor;
    this.pageInterval = pageInterval;
    this.passInterval = passInterval;
    this.stopCondition = stopCondition;
  }

  void start() {
    loop.execute(this::startPass);
  }

  private void startPass() {
    previousShardCount = shardCount;
    shardCount = 0;
    int rangesForLatency =
        (int)
            Longs.min(
                listNanos / LIST_NANOS_PER_RANGE, previousShardCount / 2, MAX_RANGE_COUNT - 1);
    int rangeCount = 1 + Math.max(previousShardCount / SHARDS_PER_RANGE, rangesForLatency);
    listNanos = 0;
    runningRangeCount = rangeCount;
    for (int i = 0; i < rangeCount; i++) {
      queuePage(
          new ScanCursor(hashes.lowerEndpoint() + getHashCount() * i / rangeCount, ""),
          hashes.lowerEndpoint() + getHashCount() * (i + 1) / rangeCount);
    }
  }

  private long getHashCount() {
    return hashes.upperEndpoint() - hashes.lowerEndpoint();
  }

  private void queuePage(ScanCursor cursor, long endHash) {
    pageExecutor.execute(() -> scanPage(cursor, endHash));
  }

  private void scanPage(ScanCursor cursor, long endHash) {
    if (stopCondition.getAsBoolean()) {
      return;
    }
    long startNanos = loop.nanoTime();
    // Completed by the timeout or the processed page, whichever is first. A late page is still
    // processed.
    CompletableFuture<Page<T>> finished = new CompletableFuture<>();
    Cancellable timeout =
        loop.schedule(LIST_TIMEOUT_NANOS, () -> finished.complete(skipHashes(cursor)));
    var unusedListing =
        lister
            .apply(cursor)
            .exceptionally(
                error -> {
                  logFailure(cursor, error);
                  return skipHashes(cursor);
                })
            .thenCompose(
                page -> {
                  timeout.cancel();
                  return processPage(page, () -> finished.complete(page));
                });
    var unusedContinuation =
        finished.thenAccept(page -> scheduleNextPage(page, endHash, startNanos));
  }

  /** Runs {@code continuation} when the items are late, and when they are processed. */
  private CompletableFuture<Void> processPage(Page<T> page, Runnable continuation) {
    Cancellable timeout =
        loop.schedule(
            ITEM_TIMEOUT_NANOS,
            () -> {
              if (runningItemCount <= MAX_LATE_ITEMS) {
                continuation.run();
              }
            });
    return processItems(page.items()).thenRun(timeout::cancel).thenRun(continuation);
  }

  private void scheduleNextPage(Page<T> page, long endHash, long startNanos) {
    listNanos += loop.nanoTime() - startNanos;
    shardCount += page.endsShard() ? 1 : 0;
    Duration pause = pageInterval.apply(page).multipliedBy(runningRangeCount);
    ScanCursor next = page.next();
    if (next != null && next.hash() < endHash) {
      loop.schedule(pause.toNanos(), () -> queuePage(next, endHash));
    } else if (--runningRangeCount == 0) {
      loop.schedule(pause.plus(passInterval).toNanos(), this::startPass);
    }
  }

  private CompletableFuture<Void> processItems(List<T> items) {
    return CompletableFuture.allOf(
        items.stream().map(this::processItem).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> processItem(T item) {
    runningItemCount++;
    return processor
        .apply(item)
        .exceptionally(
            error -> {
              logFailure(item, error);
              return false;
            })
        .thenRun(() -> runningItemCount--);
  }

  /** The distance is random, so that successive passes list different parts of a slow shard. */
  private Page<T> skipHashes(ScanCursor cursor) {
    long maxDistance =
        Math.min(MAX_SKIPPED_HASHES, 4 * getHashCount() / Math.max(1, previousShardCount));
    long hash =
        Math.min(
            cursor.hash() + loop.getRandom().nextLong(maxDistance / 4, maxDistance),
            shardEndFinder.apply(cursor.hash()).orElse(StreamHash.END));
    return new Page<>(List.of(), hash < StreamHash.END ? new ScanCursor(hash, "") : null);
  }

  private void logFailure(Object subject, Throwable error) {
    Throwable cause = OutcomeDelivery.unwrapFailure(error);
    if (!stopCondition.getAsBoolean() && !(cause instanceof StreamNotFoundException)) {
      LOG.warn("The resolver skips {} until its next pass: {}", subject, cause.toString());
    }
  }
}
