package io.epochstream.resolver;

import io.epochstream.client.AsyncClient;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Keeps one {@link Query.AwaitResolverRequests} outstanding at each shard's leader. The channel
 * resends it after a failover or a split. All calls are on the client's loop.
 */
final class RequestListener {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final AsyncClient client;
  private final ObjLongConsumer<ResolverRequest> handler;
  private final BooleanSupplier stopCondition;

  /** Shards only split, so the start of a shard's range remains the start of one. */
  private final Set<Long> startHashes = new HashSet<>();

  /** {@code handler} gets each request and the id of its queue. */
  RequestListener(
      AsyncClient client, ObjLongConsumer<ResolverRequest> handler, BooleanSupplier stopCondition) {
    this.client = client;
    this.handler = handler;
    this.stopCondition = stopCondition;
  }

  void start() {
    addShard(0);
  }

  private void addShard(long startHash) {
    if (startHash < StreamHash.END && startHashes.add(startHash)) {
      awaitRequests(new Query.AwaitResolverRequests(startHash, 0, 0));
      client.getLoop().execute(() -> discoverNextShard(startHash));
    }
  }

  /** Uses the routes, so that an unavailable shard does not hide those after it. */
  private void discoverNextShard(long startHash) {
    if (!stopCondition.getAsBoolean()) {
      client
          .getChannel()
          .findShardEnd(startHash)
          .ifPresentOrElse(
              this::addShard,
              () ->
                  client.getLoop().schedule(RETRY_DELAY_NANOS, () -> discoverNextShard(startHash)));
    }
  }

  private void awaitRequests(Query.AwaitResolverRequests query) {
    if (!stopCondition.getAsBoolean()) {
      client.send(query, response -> onResponse(query, response));
    }
  }

  private void onResponse(Query.AwaitResolverRequests query, Response response) {
    if (stopCondition.getAsBoolean()) {
      return;
    }
    if (response instanceof Response.ResolverRequests page) {
      awaitRequests(new Query.AwaitResolverRequests(query.hash(), page.queueId(), page.sequence()));
      addShard(page.endHash());
      page.requests().forEach(request -> handler.accept(request, page.queueId()));
    } else {
      client.getChannel().findShardEnd(query.hash()).ifPresent(this::addShard);
      client.getLoop().schedule(RETRY_DELAY_NANOS, () -> awaitRequests(query));
    }
  }
}
