package io.epochstream.resolver;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The items of one scan that wait for a request to the engine. All calls are on one event loop.
 *
 * <p>Listing is cheap and the engine's rate is scarce, so the scan offers its items in every pass
 * and never waits. An item that is no longer offered is dropped, a new item precedes one that has
 * been checked, and a check is repeated only after a quarter of the item's idle time.
 */
final class CheckQueue {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final long MAX_RECHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final int MAX_ITEMS = 20_000;
  private static final int CHECKS_PER_RECHECK = 4;

  /** The first action of {@code check} must be a request to the engine. */
  private record Item(
      Object key, long idleMs, long expiryNanos, Supplier<CompletableFuture<Boolean>> check) {}

  private final EventLoop loop;
  private final RequestScheduler.TaskQueue engineQueue;
  private final long lifetimeNanos;
  private final Map<Object, Item> newItems = new LinkedHashMap<>();
  private final Map<Object, Item> checkedItems = new LinkedHashMap<>();
  private final Cache<Object, Long> recheckNanosByKey =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_ITEMS).build();
  private long checkCount;

  CheckQueue(EventLoop loop, RequestScheduler.TaskQueue engineQueue, Duration passInterval) {
    this.loop = loop;
    this.engineQueue = engineQueue;
    this.lifetimeNanos = passInterval.plusSeconds(1).toNanos();
    engineQueue.setDrainListener(this::startNextCheck);
  }

  void offerItem(Object key, long idleMs, Supplier<CompletableFuture<Boolean>> check) {
    Long recheckNanos = recheckNanosByKey.getIfPresent(key);
    if (recheckNanos == null || loop.nanoTime() - recheckNanos >= 0) {
      addItem(
          recheckNanos == null ? newItems : checkedItems,
          new Item(key, idleMs, loop.nanoTime() + lifetimeNanos, check));
    }
  }

  private void addItem(Map<Object, Item> items, Item item) {
    if (items.size() < MAX_ITEMS || items.containsKey(item.key())) {
      items.put(item.key(), item);
      startNextCheck();
    }
  }

  private void startNextCheck() {
    while (engineQueue.isEmpty() && !(newItems.isEmpty() && checkedItems.isEmpty())) {
      boolean isRecheck =
          newItems.isEmpty() || (!checkedItems.isEmpty() && checkCount % CHECKS_PER_RECHECK == 0);
      Iterator<Item> items = (isRecheck ? checkedItems : newItems).values().iterator();
      Item item = items.next();
      items.remove();
      if (loop.nanoTime() - item.expiryNanos() < 0) {
        checkCount++;
        runCheck(item);
      }
    }
  }

  private void runCheck(Item item) {
    delayRecheck(item, MAX_RECHECK_DELAY_NANOS);
    var unused =
        item.check()
            .get()
            .whenComplete(
                (result, error) -> {
                  delayRecheck(item, TimeUnit.MILLISECONDS.toNanos(item.idleMs()) / 4);
                  if (error != null) {
                    handleFailure(item, OutcomeDelivery.unwrapFailure(error));
                  }
                });
  }

  private void delayRecheck(Item item, long delayNanos) {
    recheckNanosByKey.put(
        item.key(), loop.nanoTime() + Math.min(delayNanos, MAX_RECHECK_DELAY_NANOS));
  }

  /** The part of a check that succeeded may have removed its item from the listing. */
  private void handleFailure(Item item, Throwable cause) {
    if (OutcomeDelivery.isRetryableRefusal(cause)) {
      Item retry =
          new Item(item.key(), item.idleMs(), loop.nanoTime() + RETRY_LIFETIME_NANOS, item.check());
      loop.schedule(RETRY_DELAY_NANOS, () -> addItem(newItems, retry));
    } else if (!(cause instanceof StreamNotFoundException)) {
      LOG.warn("The resolver skips {} until its next pass: {}", item.key(), cause.toString());
    }
  }
}
