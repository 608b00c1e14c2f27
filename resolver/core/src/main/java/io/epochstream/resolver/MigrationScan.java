package io.epochstream.resolver;

import io.epochstream.client.OutcomeDelivery;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes once over all open streams for a {@link MigratingSource}, and stores its position for the
 * next resolver. A stream that it misses is migrated at its next write. All calls are on one loop.
 */
final class MigrationScan {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int PAGE_SIZE = 500;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this many tries, a page's failed streams are left to their next writes. */
  private static final int MAX_PAGE_TRIES = 30;

  private final ScanRequests requests;
  private final MigratingSource source;
  private final ResolverCheckpoint checkpoint;
  private final BooleanSupplier stopCondition;
  private long checkpointNanos;
  private long migratedCount;

  MigrationScan(
      ScanRequests requests,
      MigratingSource source,
      String checkpointStream,
      BooleanSupplier stopCondition) {
    this.requests = requests;
    this.source = source;
    this.checkpoint = new ResolverCheckpoint(requests.admin, checkpointStream);
    this.stopCondition = stopCondition;
    checkpointNanos = requests.loop.nanoTime();
  }

  void start() {
    var unused =
        retryCall(checkpoint::readValue, Integer.MAX_VALUE)
            .thenAccept(
                hash -> {
                  if (hash.orElse(0L) < StreamHash.END) {
                    scanPage(new ScanCursor(hash.orElse(0L), ""));
                  }
                });
  }

  private void scanPage(ScanCursor cursor) {
    var listing = new Query.ListStreams(cursor, "", /* includeClosed= */ false, 0, PAGE_SIZE);
    var unused =
        retryCall(
                () -> requests.admin.sendRequest(listing, Response.StreamPage.class),
                Integer.MAX_VALUE)
            .thenAccept(
                page -> {
                  var unusedResult =
                      CompletableFuture.allOf(
                              page.streams().stream()
                                  .filter(source::needsMigration)
                                  .map(this::migrateStream)
                                  .toArray(CompletableFuture<?>[]::new))
                          .whenComplete((done, error) -> finishPage(page));
                });
  }

  private CompletableFuture<?> migrateStream(StreamInfo stream) {
    return retryCall(
            () ->
                requests.queryEngine(
                    () -> {
                      source.migrateStream(stream);
                      return true;
                    }),
            MAX_PAGE_TRIES)
        .whenComplete(
            (done, error) -> {
              if (error == null) {
                migratedCount++;
              } else {
                LOG.warn(
                    "Stream '{}' is left to be migrated at its next write: {}",
                    stream.name(),
                    OutcomeDelivery.unwrapFailure(error).toString());
              }
            });
  }

  private void finishPage(Response.StreamPage page) {
    ScanCursor next = page.next();
    long nowNanos = requests.loop.nanoTime();
    if (next == null || nowNanos - checkpointNanos >= CHECKPOINT_INTERVAL_NANOS) {
      checkpointNanos = nowNanos;
      long hash = next == null ? StreamHash.END : next.hash();
      var unused = retryCall(() -> checkpoint.writeValue(hash), MAX_PAGE_TRIES);
      if (migratedCount > 0) {
        LOG.info(
            "The resolver has bound {} streams of an earlier release, and has scanned {}% of the cluster",
            migratedCount, 100 * hash / StreamHash.END);
      }
    }
    if (next != null) {
      scanPage(next);
    }
  }

  /** The result never completes once the scan has stopped. */
  private <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call, int maxTries) {
    if (stopCondition.getAsBoolean()) {
      return new CompletableFuture<>();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    tryCall(call, maxTries, result);
    return result;
  }

  private <T> void tryCall(
      Supplier<CompletableFuture<T>> call, int remainingTries, CompletableFuture<T> result) {
    var unused =
        call.get()
            .whenComplete(
                (value, error) -> {
                  if (error == null) {
                    result.complete(value);
                  } else if (remainingTries == 1) {
                    result.completeExceptionally(error);
                  } else if (!stopCondition.getAsBoolean()) {
                    requests.loop.schedule(
                        RETRY_DELAY_NANOS, () -> tryCall(call, remainingTries - 1, result));
                  }
                });
  }
}
