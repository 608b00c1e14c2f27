package io.epochstream.audit;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.Outcome;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Java clients that share an engine's outcomes. One of them runs a resolver. Thread-safe. */
final class JavaWorkers implements AutoCloseable {
  /** Enough that each client stays below the append rate at which it stops using a relay. */
  private static final int CLIENT_COUNT = 6;

  private final Map<String, Outcome> outcomesByWriter = new ConcurrentHashMap<>();
  private final List<EpochStreamClient> clients = new ArrayList<>();

  JavaWorkers(List<URI> urls) {
    this(urls, ClientSecurity.NONE);
  }

  JavaWorkers(List<URI> urls, ClientSecurity security) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      EpochStreamClient.Builder builder = security.createClientBuilder(urls);
      // Below the node count, so that a new or restarted leader is reached through a relay.
      builder.softConnectionLimit(1 + index / 2);
      builder.outcomeSource(
          attempt -> outcomesByWriter.getOrDefault(attempt.id().writer(), Outcome.RUNNING));
      clients.add(builder.build());
    }
    Resolver.start(clients.get(0), ResolverOptions.DEFAULT);
  }

  EpochStreamClient chooseClient(Random random) {
    return clients.get(random.nextInt(clients.size()));
  }

  void recordOutcome(Attempt attempt, Outcome outcome) {
    outcomesByWriter.put(attempt.writer(), outcome);
  }

  @Override
  public void close() {
    clients.forEach(EpochStreamClient::close);
  }
}
