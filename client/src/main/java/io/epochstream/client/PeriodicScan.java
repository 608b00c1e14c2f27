package io.epochstream.client;

import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Walks a paged listing again and again, and processes each page's items concurrently. It skips a
 * part of the hash space whose listing fails or is late, so that an unavailable shard does not
 * block the shards behind it. The next pass covers whatever was skipped.
 *
 * <p>An item that fails with a retryable error is processed again even if it is no longer listed,
 * because the part of its processing that succeeded may have removed it from the listing.
 */
final class PeriodicScan<T> {
  private static final Logger logger = LoggerFactory.getLogger(PeriodicScan.class);
  private static final long LIST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SKIPPED_HASHES = StreamHash.END / 16;
  private static final int MAX_FAILED_ITEMS = 10_000;

  record Page<T>(List<T> items, @Nullable ScanCursor next) {}

  private final EventLoop loop;
  private final Function<ScanCursor, CompletableFuture<Page<T>>> lister;
  private final Function<T, CompletableFuture<Boolean>> processor;
  private final Duration pageInterval;
  private final Duration passInterval;
  private final BooleanSupplier stopCondition;
  private final List<T> failedItems = new ArrayList<>();

  /** The futures of {@code lister} and {@code processor} must complete on {@code loop}. */
  PeriodicScan(
      EventLoop loop,
      Function<ScanCursor, CompletableFuture<Page<T>>> lister,
      Function<T, CompletableFuture<Boolean>> processor,
      Duration pageInterval,
      Duration passInterval,
      BooleanSupplier stopCondition) {
    this.loop = loop;
    this.lister = lister;
    this.processor = processor;
    this.pageInterval = pageInterval;
    this.passInterval = passInterval;
    this.stopCondition = stopCondition;
  }

  void start() {
    loop.execute(() -> scanPage(ScanCursor.START));
  }

  private void scanPage(ScanCursor cursor) {
    if (stopCondition.getAsBoolean()) {
      return;
    }
    retryFailedItems();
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
                  return processItems(page.items()).thenRun(() -> finished.complete(page));
                });
    var unusedContinuation = finished.thenAccept(this::scheduleNextPage);
  }

  private void retryFailedItems() {
    List<T> items = List.copyOf(failedItems);
    failedItems.clear();
    var unused = processItems(items);
  }

  private void handleItemFailure(T item, Throwable error) {
    logFailure(item, error);
    if (OutcomeDelivery.unwrapFailure(error) instanceof EpochStreamException failure
        && failure.getCode().isRetryable()
        && failedItems.size() < MAX_FAILED_ITEMS) {
      failedItems.add(item);
    }
  }

  private void scheduleNextPage(Page<T> page) {
    ScanCursor next = page.next();
    if (next != null) {
      loop.schedule(pageInterval.toNanos(), () -> scanPage(next));
    } else {
      loop.schedule(pageInterval.plus(passInterval).toNanos(), () -> scanPage(ScanCursor.START));
    }
  }

  private CompletableFuture<Void> processItems(List<T> items) {
    return CompletableFuture.allOf(
        items.stream()
            .map(
                item ->
                    processor
                        .apply(item)
                        .exceptionally(
                            error -> {
                              handleItemFailure(item, error);
                              return false;
                            }))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The distance is random, so that successive passes enter the next shard at different hashes. */
  private Page<T> skipHashes(ScanCursor cursor) {
    long hash =
        cursor.hash() + loop.getRandom().nextLong(MAX_SKIPPED_HASHES / 4, MAX_SKIPPED_HASHES);
    return new Page<>(List.of(), hash < StreamHash.END ? new ScanCursor(hash, "") : null);
  }

  private void logFailure(Object subject, Throwable error) {
    Throwable cause = OutcomeDelivery.unwrapFailure(error);
    if (!stopCondition.getAsBoolean() && !(cause instanceof StreamNotFoundException)) {
      logger.warn("The resolver skips {} until its next pass: {}", subject, cause.toString());
    }
  }
}
