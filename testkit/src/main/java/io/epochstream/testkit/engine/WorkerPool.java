package io.epochstream.testkit.engine;

import io.epochstream.client.AsyncClient;
import io.epochstream.resolver.Resolver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The engine's workers, and which of them can take an attempt. */
final class WorkerPool {
  /** One worker process with its own client. */
  static final class Worker {
    AsyncClient client;

    Worker(AsyncClient client) {
      this.client = client;
    }
  }

  private static final int PRELOADS_PER_WORKER = 256;

  private final Supplier<AsyncClient> clientFactory;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Worker> availableWorkers;
  private final ArrayDeque<AsyncClient> retiredClients = new ArrayDeque<>();

  private final Map<Worker, Resolver> resolvers = new HashMap<>();
  private Function<AsyncClient, @Nullable Resolver> resolverFactory = client -> null;
  private int preloadCount;

  WorkerPool(int workerCount, Supplier<AsyncClient> clientFactory) {
    this.clientFactory = clientFactory;
    for (int i = 0; i < workerCount; i++) {
      workers.add(new Worker(clientFactory.get()));
    }
    availableWorkers = new ArrayList<>(workers);
  }

  /** Runs a resolver in each worker while it is available. */
  void startResolvers(Function<AsyncClient, @Nullable Resolver> factory) {
    resolverFactory = factory;
    availableWorkers.forEach(this::startResolver);
  }

  private void startResolver(Worker worker) {
    resolvers.computeIfAbsent(worker, key -> resolverFactory.apply(worker.client));
  }

  boolean hasAvailableWorker() {
    return !availableWorkers.isEmpty();
  }

  /** Picks an available worker uniformly, or any worker if none is available. */
  Worker pickWorker(RandomGenerator random) {
    List<Worker> candidates = hasAvailableWorker() ? availableWorkers : workers;
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Gives consecutive preloads to one worker, so that they share packets. */
  Worker pickPreloadWorker() {
    return workers.get(preloadCount++ / PRELOADS_PER_WORKER % workers.size());
  }

  /** Makes a random {@code share} of the available workers unavailable, and returns them. */
  Set<Worker> suspendWorkers(double share, RandomGenerator random) {
    Collections.shuffle(availableWorkers, new Random(random.nextLong()));
    List<Worker> chosen =
        availableWorkers.subList(0, (int) Math.round(share * availableWorkers.size()));
    Set<Worker> suspended = new LinkedHashSet<>(chosen);
    chosen.clear();
    suspended.stream().map(resolvers::remove).filter(Objects::nonNull).forEach(Resolver::close);
    return suspended;
  }

  void resumeWorkers(Set<Worker> suspended) {
    availableWorkers.addAll(suspended);
    suspended.forEach(this::startResolver);
  }

  /**
   * Resumes {@code suspended} with new clients. The old ones stay open until {@link
   * #closeRetiredClient}.
   */
  void replaceWorkers(Set<Worker> suspended) {
    for (Worker worker : suspended) {
      retiredClients.add(worker.client);
      worker.client = clientFactory.get();
    }
    resumeWorkers(suspended);
  }

  void closeRetiredClient() {
    retiredClients.remove().close();
  }

  void close() {
    retiredClients.forEach(AsyncClient::close);
    workers.forEach(worker -> worker.client.close());
  }
}
