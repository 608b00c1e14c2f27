package io.epochstream.resolver;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.client.StreamAdmin;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The rate-limited access of one resolver scan to the cluster and the engine. Calls are made, and
 * futures complete, on the client's loop.
 */
final class ScanRequests {
  final EventLoop loop;
  final Executor clusterQueue;
  final RequestScheduler.TaskQueue engineQueue;
  final StreamAdmin admin;
  final OutcomeDelivery delivery;
  private final EngineMonitor engine;

  ScanRequests(
      AsyncClient client,
      EngineMonitor engine,
      Executor clusterQueue,
      RequestScheduler.TaskQueue engineQueue) {
    this.loop = client.getLoop();
    this.engine = engine;
    this.clusterQueue = clusterQueue;
    this.engineQueue = engineQueue;
    admin = new StreamAdmin(clusterQueue, loop, client.getChannel());
    delivery =
        new OutcomeDelivery(
            loop, admin, engine, engineQueue, client.getOutcomeDelivery().getLimiter());
  }

  <T> CompletableFuture<T> queryEngine(Supplier<T> query) {
    return delivery.querySource(() -> engine.callEngine(query));
  }

  CompletableFuture<Boolean> closeIfWorkflowEnded(String stream) {
    return admin.describeStream(stream).thenCompose(delivery::closeIfWorkflowEnded);
  }

  CompletableFuture<Boolean> createAndCloseIfEnded(ResolverSource source, String absentStream) {
    return queryEngine(() -> source.createStreamIfEnded(absentStream))
        .thenCompose(
            created ->
                created
                    ? closeIfWorkflowEnded(absentStream)
                    : CompletableFuture.completedFuture(false));
  }
}
