package io.epochstream.shard.generation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstream.protocol.Response;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.state.AppliedState;
import java.util.function.Consumer;

/**
 * Completes the seeds that a leader's queries wait for. A generation that is still being seeded
 * lacks committed records, so no query may report its end. The queries of one generation share one
 * {@link SeedCopier}, and need no resolver.
 */
public final class SeedWaiters {
  private final AppliedState state;
  private final ListMultimap<String, Consumer<Response>> callbacksByStream =
      ArrayListMultimap.create();

  public SeedWaiters(AppliedState state) {
    this.state = state;
  }

  /** {@code callback} gets {@link Response.Done}, or the response that stopped the copy. */
  public void awaitSeed(String stream, RequestSender sender, Consumer<Response> callback) {
    boolean isCopying = callbacksByStream.containsKey(stream);
    callbacksByStream.put(stream, callback);
    if (!isCopying) {
      new SeedCopier(
              state,
              sender,
              stream,
              response ->
                  callbacksByStream.removeAll(stream).forEach(waiter -> waiter.accept(response)))
          .copyNextPage();
    }
  }
}
